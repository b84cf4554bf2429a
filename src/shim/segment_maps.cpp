#include "shim/segment_maps.h"

#include <fcntl.h>
#include <linux/ioctl.h>

#include <array>
#include <atomic>
#include <string_view>

#include "pager/protocol.h"
#include "shim/agent.h"
#include "shim/kernel.h"

namespace keyspan::shim {
namespace {

// PROCMAP_QUERY, which is newer than Debian 12's headers.
struct Query {
  uint64_t size = sizeof(Query);
  uint64_t flags = 0x10 | 0x20;  // covering or next; file-backed
  uint64_t address = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t mapping_flags = 0;
  uint64_t page_size = 0;
  uint64_t offset = 0;
  uint64_t inode = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint32_t name_size = 0;
  uint32_t build_id_size = 0;
  char* name = nullptr;
  char* build_id = nullptr;
};
constexpr unsigned long kQuery = _IOWR('f', 17, Query);
constexpr uint64_t kShared = 0x08;

constinit std::atomic<uintptr_t> lowest = UINTPTR_MAX;
constinit std::atomic<uintptr_t> highest = 0;

bool is_segment(std::string_view name) {
  constexpr std::string_view kMemfd = "/memfd:";
  if (!name.starts_with(kMemfd)) return false;
  name.remove_prefix(kMemfd.size());
  return name.starts_with(pager::kFilePrefix);
}

}  // namespace

void note_attachment(uintptr_t start, uint64_t length) {
  for (uintptr_t seen = lowest; start < seen && !lowest.compare_exchange_weak(seen, start);) {
  }
  const uintptr_t end = start + length;
  for (uintptr_t seen = highest; end > seen && !highest.compare_exchange_weak(seen, end);) {
  }
}

bool may_touch_segment(uintptr_t start, uint64_t length) {
  return start < highest && range_end(start, length) > lowest;
}

bool touches_segment(uintptr_t start, uint64_t length) {
  return may_touch_segment(start, length) && SegmentMaps().first_in(start, range_end(start, length));
}

// Not /proc/self, which shows no mappings once the main thread has ended.
SegmentMaps::SegmentMaps() : maps_(raw(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC)) {
  if (maps_ < 0) die("cannot open /proc/thread-self/maps: shared memory needs /proc and one free descriptor");
}

SegmentMaps::~SegmentMaps() { raw(SYS_close, maps_); }

std::optional<SegmentMapping> SegmentMaps::first_in(uintptr_t start, uintptr_t end) const {
  while (start < end) {
    std::array<char, 48> name{};
    Query query{.address = start, .name_size = name.size(), .name = name.data()};
    long error = raw(SYS_ioctl, maps_, kQuery, &query);
    if (error == -ENAMETOOLONG) {
      query = {.address = start};
      error = raw(SYS_ioctl, maps_, kQuery, &query);
    }
    if (error != 0 || query.start >= end) break;
    if (is_segment({name.data(), name.size()})) {
      return SegmentMapping{query.start, query.end, query.offset, query.inode,
                            !(query.mapping_flags & kShared)};
    }
    start = query.end;
  }
  return std::nullopt;
}

}  // namespace keyspan::shim
