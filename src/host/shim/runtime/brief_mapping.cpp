#include "shim/runtime/brief_mapping.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "shim/runtime/own_area.h"

namespace keyspan::shim {
namespace {

struct Record {
  std::atomic<const BriefMapping*> owner = nullptr;
  std::atomic<long> start = 0;
  std::atomic<uint64_t> size = 0;  // 0 unless it is mapped
};

// Mappings beyond these go unrecorded.
constinit std::array<Record, 128> records;

Record* record_of(const BriefMapping* owner) {
  const auto found = std::ranges::find_if(records, [&](const Record& one) { return one.owner == owner; });
  return found == records.end() ? nullptr : &*found;
}

Record* new_record(const BriefMapping* owner) {
  for (Record& record : records) {
    const BriefMapping* nobody = nullptr;
    if (record.owner == nullptr && record.owner.compare_exchange_strong(nobody, owner)) return &record;
  }
  return nullptr;
}

}  // namespace

long BriefMapping::map(uint64_t size, int access, int flags, long fd, long offset) {
  const long start = map_own(size, access, flags, fd, offset);
  if (failed(start)) return start;
  start_ = start;
  size_ = size;
  Record* record = record_of(this);
  if (record == nullptr) record = new_record(this);
  if (record == nullptr) return start;
  if (const uint64_t left = record->size.exchange(0)) raw(SYS_munmap, record->start.load(), left);
  record->start = start;
  record->size = size;
  return start;
}

BriefMapping::~BriefMapping() {
  if (size_ == 0) return;
  if (Record* record = record_of(this)) {
    record->size = 0;
    record->owner = nullptr;
  }
  raw(SYS_munmap, start_, size_);
}

}  // namespace keyspan::shim
