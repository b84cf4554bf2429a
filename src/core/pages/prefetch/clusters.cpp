#include "pages/prefetch/clusters.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kClusterPause = 20ms;
constexpr unsigned kFirstLevel = 4;  // misses, the last of which asks for kFirstReach pages each way
constexpr unsigned kFirstReach = 16;
constexpr unsigned kWholeLevel = 7;

}  // namespace

PageSet Clusters::on_miss(const Fault& fault, Time released, Time now) {
  if (now >= next_sweep_) {
    absl::erase_if(tallies_, [&](const auto& entry) { return now - entry.second.last > kClusterPause; });
    next_sweep_ = now + 8 * kClusterPause;
  }
  const auto is_current = [&](const Tally& tally) {
    return tally.last > std::max(released, now - kClusterPause);
  };
  const auto is_dense = [&](uint64_t index) {
    const auto found = tallies_.find({{fault.segment, index}, fault.thread, fault.access});
    return found != tallies_.end() && is_current(found->second) && found->second.level() > kFirstLevel + 1;
  };
  const ExtentId extent = ExtentId::of(fault.segment, fault.page);
  const unsigned place = place_of(fault.page);
  const bool follows_dense = is_dense(extent.index - 1) || is_dense(extent.index + 1);
  Tally& tally = tallies_[{extent, fault.thread, fault.access}];
  if (tally.missed.none() || !is_current(tally) || tally.missed.has(place))
    tally = {.head_start = follows_dense ? kFirstLevel : 0};
  const bool goes_on = tally.missed.successors().has(place);
  tally.missed |= PageSet::of(place);
  tally.last = now;
  if (goes_on || tally.level() < kFirstLevel) return {};
  KS_PROBE("pages: a cluster of misses asks for the pages around it");
  if (tally.level() >= kWholeLevel) return PageSet::all();
  const unsigned reach = kFirstReach << (tally.level() - kFirstLevel);
  return PageSet::span(place - std::min(place, reach), place + reach);
}

void Clusters::on_recall(const ExtentId& extent) {
  tallies_.erase(tallies_.lower_bound({extent, 0, Access::Read}),
                 tallies_.upper_bound({extent, UINT32_MAX, Access::Write}));
}

}  // namespace keyspan::pages
