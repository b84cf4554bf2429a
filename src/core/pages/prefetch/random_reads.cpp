#include "pages/prefetch/random_reads.h"

#include <algorithm>
#include <numeric>

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr unsigned kFewestMisses = 12;

// A quarter of the time that an extent takes in a stream, on a fast network.
constexpr Duration kWaitWorthAnExtent = 250us;
constexpr int64_t kMostExtentsPerMiss = 4;

}  // namespace

// The shortest wait, since a busy spell makes bulk no cheaper.
unsigned RandomReads::extents_per_miss(SegmentId segment) const {
  if (proven_.contains(segment)) return kMostExtentsPerMiss;
  if (shortest_wait_ == Duration::max()) return 1;
  return std::clamp<int64_t>(shortest_wait_ / kWaitWorthAnExtent, 1, kMostExtentsPerMiss);
}

void RandomReads::on_miss(const ExtentId& extent) {
  Region& region = regions_[region_of(extent)];
  if (region.due.any()) return;
  const unsigned place = extent.index % kRegionExtents;
  region.written.reset(place);
  ++region.misses[place];

  unsigned first = 0;
  unsigned end = kRegionExtents;
  while (region.misses[first] == 0) ++first;
  while (region.misses[end - 1] == 0) --end;
  const unsigned misses = std::accumulate(region.misses.begin(), region.misses.end(), 0U);
  if (misses < kFewestMisses || misses * extents_per_miss(extent.segment) < end - first) return;

  KS_PROBE("pages: what is read at random comes in bulk");
  const unsigned margin = (end - first) / 8;  // the outermost extents that are read may have had no miss yet
  for (unsigned index = first - std::min(first, margin); index < std::min(end + margin, kRegionExtents);
       ++index)
    region.due[index] = !region.written[index];
  region.misses = {};
  region.fetched = true;
  proven_.insert(extent.segment);
  due_.push_back(region_of(extent));
}

void RandomReads::on_write(const ExtentId& extent) {
  Region& region = regions_[region_of(extent)];
  const unsigned place = extent.index % kRegionExtents;
  region.misses[place] = 0;
  region.written.set(place);
  region.due.reset(place);
}

std::optional<ExtentId> RandomReads::next() {
  for (; !due_.empty(); due_.pop_front()) {
    auto& due = regions_.at(due_.front()).due;
    for (unsigned index = 0; index < kRegionExtents; ++index) {
      if (!due[index]) continue;
      due.reset(index);
      return ExtentId{due_.front().segment, due_.front().index + index};
    }
  }
  return std::nullopt;
}

bool RandomReads::came_in_bulk(const ExtentId& extent) const {
  const auto region = regions_.find(region_of(extent));
  return region != regions_.end() && region->second.fetched;
}

void RandomReads::forget(SegmentId segment) {
  proven_.erase(segment);
  regions_.erase(regions_.lower_bound({segment, 0}), regions_.upper_bound({segment, UINT64_MAX}));
  std::erase_if(due_, [&](const ExtentId& region) { return region.segment == segment; });
}

}  // namespace keyspan::pages
