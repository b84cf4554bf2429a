#include "pager/proofs/live_process.h"

#include <algorithm>

#include "os/proc.h"
#include "x86/lookahead/regions.h"

namespace keyspan::pager {
namespace {

using x86::ahead::Region;

constexpr size_t kMostToCheck = 32;

auto identity(const KernelMapping& mapping) {
  return std::tie(mapping.start, mapping.end, mapping.first, mapping.inode, mapping.device, mapping.writable);
}

}  // namespace

void LiveProcess::begin(const Setting& setting) {
  if (setting.alone != setting_.alone) known_.clear();
  setting_ = setting;
  refused_ = false;
  used_.clear();
  if (setting.on_loop != nullptr) return;
  listed_.clear();
  if (!memory_ || !*memory_) memory_ = std::make_shared<os::Fd>(os::open_proc(thread_, "mem"));
}

void LiveProcess::list_mappings() {
  listed_ = x86::ahead::parse_regions(os::read_proc(thread_, "maps"), setting_.alone);
  absl::erase_if(known_, [&](const auto& entry) {
    return !std::ranges::binary_search(listed_, entry.first, {}, &Region::start);
  });
}

void LiveProcess::check_mappings(bool alone) {
  if (std::exchange(setting_.alone, alone) != alone) known_.clear();
  if (lately_.size() > kMostToCheck) lately_.clear();
  checked_.clear();
  for (const uint64_t address : lately_) checked_.push_back(known_region(address));
}

void LiveProcess::remember_mappings() {
  for (const Region& region : used_) {
    if (region.kind == Region::Kind::Foreign) continue;
    const KernelMapping now = mappings_.at(region.start).value_or(KernelMapping{});
    if (now.start == region.start && now.end == region.end && (now.writable != 0) == region.writable)
      known_[now.start] = {now, region};
  }
}

Region LiveProcess::listed_region(uint64_t address) {
  for (const Region& region : checked_) {
    if (region.start <= address && address < region.end) return region;
  }
  if (listed_.empty()) list_mappings();
  const auto found = std::ranges::upper_bound(listed_, address, {}, &Region::end);
  if (found == listed_.end() || address < found->start) return {};
  lately_.insert(found->start);
  if (std::ranges::find(used_, *found) == used_.end()) used_.push_back(*found);
  return *found;
}

Region LiveProcess::known_region(uint64_t address) {
  const std::optional<KernelMapping> now = mappings_.at(address);
  refused_ |= !now;
  if (!now || now->readable == 0) return {};
  if (now->shared != 0) return {now->start, now->end, Region::Kind::Foreign, now->writable != 0};
  if (now->inode == 0 && now->writable != 0) {
    return {now->start, now->end, setting_.alone ? Region::Kind::Steady : Region::Kind::Unsteady, true};
  }
  const auto known = known_.find(now->start);
  if (known != known_.end() && identity(known->second.mapping) == identity(*now)) return known->second.region;
  refused_ = true;
  return {};
}

Region LiveProcess::region(uint64_t address) {
  const Region found = setting_.on_loop != nullptr ? known_region(address) : listed_region(address);
  const auto segment = std::ranges::upper_bound(setting_.segments, address, {}, &Mapping::end);
  if (found.end == 0 || segment == setting_.segments.end() || address < segment->start) return found;
  return {std::max(found.start, segment->start),
          std::min({found.end, segment->end, segment->address_of(segment->segment_pages)}),
          Region::Kind::Segment, found.writable && !segment->read_only};
}

bool LiveProcess::read_page(uint64_t address, char* out) {
  using Page = std::array<char, pages::kPageSize>;
  const auto read = [memory = memory_, address]() -> std::optional<Page> {
    Page page;
    const ssize_t size = pread(memory->get(), page.data(), page.size(), static_cast<off_t>(address));
    return size == std::ssize(page) ? std::optional(page) : std::nullopt;
  };
  std::optional<std::optional<Page>> page;
  if (setting_.on_loop == nullptr) {
    page = read();
  } else if (!refused_ && memory_ && *memory_) {
    page = setting_.on_loop->bounded()(read);
  }
  refused_ |= !page;
  if (page && *page) std::ranges::copy(**page, out);
  return page && *page;
}

}  // namespace keyspan::pager
