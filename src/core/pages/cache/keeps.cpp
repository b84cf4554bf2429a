#include "pages/cache/keeps.h"

#include <ranges>

namespace keyspan::pages {
namespace {

constexpr Duration kRetry = 100us;
constexpr Duration kLongestWant = 20ms;  // without asking again
constexpr Duration kLongestSeal = 10s;   // outlasts a failover

}  // namespace

void Keeps::add(const std::shared_ptr<Keep>& keep) {
  std::erase_if(keeps_, [](const auto& old) { return old.expired(); });
  keeps_.push_back(keep);
}

void Keeps::gather(Keep& keep, Time now) const {
  for (; keep.held < keep.pages.size(); ++keep.held) {
    const auto [segment, page] = keep.pages[keep.held];
    const Holding* holding = holdings_.find(ExtentId::of(segment, page));
    if (holding == nullptr || !holding->writable.has(place_of(page))) return;
    if (const auto wanted = wanted_.find({segment, page}); wanted != wanted_.end() && now < wanted->second) {
      keep.gave_way = true;
      return;
    }
  }
}

Sealing Keeps::seal(Keep& keep, Time now) {
  if (now >= keep.until) keep.held = 0;
  gather(keep, now);
  if (keep.held < keep.pages.size()) return keep.gave_way ? Sealing::Wanted : Sealing::Missing;
  keep.until = now + kLongestSeal;
  return Sealing::Sealed;
}

Busy Keeps::against_leaving(const ExtentId& extent, const PageSet& pages, Time now) {
  Busy busy{.retry = kRetry};
  std::erase_if(keeps_, [](const auto& old) { return old.expired(); });
  for (const std::weak_ptr<Keep>& entry : keeps_) {
    const std::shared_ptr<Keep> keep = entry.lock();
    if (now >= keep->until) continue;
    gather(*keep, now);
    for (const auto& [segment, page] : keep->pages | std::views::take(keep->held)) {
      if (ExtentId::of(segment, page) == extent) busy.pages |= pages & PageSet::of(place_of(page));
    }
  }
  absl::erase_if(wanted_, [&](const auto& entry) {
    const auto [segment, page] = entry.first;
    return entry.second <= now || (ExtentId::of(segment, page) == extent && pages.has(place_of(page)));
  });
  for (unsigned place = busy.pages.next(0); place < kExtentPages; place = busy.pages.next(place + 1))
    wanted_[{extent.segment, extent.first_page() + place}] = now + kLongestWant;
  return busy;
}

}  // namespace keyspan::pages
