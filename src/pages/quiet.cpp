#include "pages/quiet.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace keyspan::pages {

void QuietWatch::watch(const ExtentId& extent, Time now) {
  if (watched_.try_emplace(extent, Watched{now + period_}).second) schedule_.emplace(now + period_, extent);
}

void QuietWatch::gave_up(const Holding& holding) {
  auto found = watched_.find(holding.id);
  if (found == watched_.end()) return;
  found->second.summed &= holding.open;
  if (holding.writable.any()) return;
  schedule_.erase({found->second.due, holding.id});
  watched_.erase(found);
}

PageSet QuietWatch::check(const Holding& holding, Time now) {
  Watched& watched = watched_.at(holding.id);
  schedule_.erase({watched.due, holding.id});
  watched.due = now + period_;
  schedule_.emplace(watched.due, holding.id);

  PageSet quiet = holding.writable - holding.open;
  watched.sums.resize(kExtentPages);
  holding.open.for_each_run([&](unsigned first, unsigned end) {
    const char* contents = memory_.peek(holding.id.segment, holding.id.range(first, end)).data();
    for (unsigned page = first; page < end; ++page, contents += kPageSize) {
      const uint64_t sum = XXH3_64bits(contents, kPageSize);
      if (watched.summed.has(page) && watched.sums[page] == sum) quiet |= PageSet::of(page);
      watched.sums[page] = sum;
    }
  });
  watched.summed = holding.open;
  return quiet;
}

std::vector<ExtentId> QuietWatch::extents() const {
  std::vector<ExtentId> all;
  all.reserve(watched_.size());
  for (const auto& [extent, watched] : watched_) all.push_back(extent);
  return all;
}

}  // namespace keyspan::pages
