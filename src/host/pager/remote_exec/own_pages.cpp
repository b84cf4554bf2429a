#include "pager/remote_exec/own_pages.h"

#include <algorithm>

#include "os/proc.h"

namespace keyspan::pager {
namespace {

constexpr size_t kMostOwnPages = 96;

}  // namespace

OwnPages::OwnPages(ThreadAccess& access, bool is_alone, const std::vector<uint64_t>& likely)
    : access_(access), is_alone_(is_alone) {
  if (!likely.empty()) read(likely);
}

OwnPages::Page* OwnPages::page(uint64_t address) {
  if (const auto found = answers_.find(address); found != answers_.end()) return found->second;
  if (answers_.size() == kMostOwnPages) return nullptr;
  Page*& answer = answers_[address];
  const KernelMapping mapping = mapping_at(address);
  if (mapping.readable == 0 || mapping.shared != 0 || mapping.protection_key != 0 ||
      mapping.has_userfault != 0 || (mapping.writable != 0 && !is_alone_))
    return nullptr;
  if (!copies_.contains(address)) read({address});
  answer = copies_[address].get();
  if (answer == nullptr) return nullptr;
  used_.push_back(address);
  answer->may_store = mapping.writable != 0 && static_cast<bool>(*access_.memory_to_write);
  answer->may_run = mapping.executable != 0 && mapping.writable == 0;
  return answer;
}

KernelMapping OwnPages::mapping_at(uint64_t address) {
  const auto known = std::ranges::find_if(mappings_, [&](const KernelMapping& mapping) {
    return mapping.start <= address && address < mapping.end;
  });
  if (known != mappings_.end()) return *known;
  const std::optional<KernelMapping> found = access_.mappings.at(address);
  was_hindered_ |= !found;
  return mappings_.emplace_back(found.value_or(KernelMapping{}));
}

void OwnPages::read(const std::vector<uint64_t>& addresses) {
  if (was_hindered_) return;
  auto pages = access_.bounded(
      [thread = access_.host.thread, memory = access_.memory, to_write = access_.memory_to_write, addresses] {
        if (!*memory) *memory = os::open_proc(thread, "mem");
        if (!*to_write) *to_write = os::open_proc(thread, "mem", O_WRONLY);
        std::vector<std::unique_ptr<Page>> copies;
        for (const uint64_t address : addresses) {
          std::unique_ptr<Page>& copy = copies.emplace_back(std::make_unique_for_overwrite<Page>());
          if (pread(memory->get(), copy->bytes.data(), x86::kPageSize, static_cast<off_t>(address)) !=
              x86::kPageSize)
            copy.reset();
        }
        return copies;
      });
  was_hindered_ = !pages;
  for (size_t i = 0; pages && i < addresses.size(); ++i) copies_[addresses[i]] = std::move((*pages)[i]);
}

bool store_own(ThreadAccess& access, std::vector<x86::Constant> runs) {
  const auto store = [memory = access.memory_to_write, runs = std::move(runs)] {
    for (const auto& [address, bytes] : runs)
      std::ignore = pwrite(memory->get(), bytes.data(), bytes.size(), static_cast<off_t>(address));
    return true;
  };
  return access.bounded(store).has_value();
}

}  // namespace keyspan::pager
