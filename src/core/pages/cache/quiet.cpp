#include "pages/cache/quiet.h"

namespace keyspan::pages {

void QuietWatch::watch(const ExtentId& extent, bool swept, Time now) {
  if (!watched_.try_emplace(extent, Watched{swept, now, now + options_.quiet}).second) return;
  schedule_.emplace(now + options_.quiet, extent);
  swept_extents_ += swept ? 1 : 0;
}

Duration QuietWatch::period(const Watched& watched) const {
  const uint64_t bytes = watched.swept ? swept_extents_ * kExtentPages * kPageSize : 0;
  const double stretch = static_cast<double>(bytes) / static_cast<double>(options_.prompt_sweep);
  return std::chrono::duration_cast<Duration>(options_.quiet * std::max(stretch, 1.0));
}

void QuietWatch::gave_up(const Holding& holding) {
  auto found = watched_.find(holding.id);
  if (found == watched_.end()) return;
  found->second.summed &= holding.open;
  if (holding.writable.any()) return;
  schedule_.erase({found->second.due, holding.id});
  swept_extents_ -= found->second.swept ? 1 : 0;
  watched_.erase(found);
}

PageSet QuietWatch::check(const Holding& holding, Time now) {
  Watched& watched = watched_.at(holding.id);
  schedule_.erase({watched.due, holding.id});
  const bool early = now < watched.checked + period(watched);  // the sweep has grown
  if (!early) watched.checked = now;
  watched.due = std::max(watched.checked + period(watched), now + options_.quiet);
  schedule_.emplace(watched.due, holding.id);
  if (early) return {};

  PageSet quiet = holding.writable - holding.open;
  watched.sums.resize(kExtentPages);
  holding.open.for_each_run([&](unsigned first, unsigned end) {
    const char* contents = memory_.peek(holding.id.segment, holding.id.range(first, end)).data();
    for (unsigned page = first; page < end; ++page, contents += kPageSize) {
      const uint64_t sum = hash_of({contents, kPageSize});
      if (watched.summed.has(page) && watched.sums[page] == sum) quiet |= PageSet::of(page);
      watched.sums[page] = sum;
    }
  });
  watched.summed = holding.open;
  return quiet;
}

}  // namespace keyspan::pages
