#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "pages/layout.h"

namespace keyspan::pages {

// Finds the parts of segments that this node reads at random and nobody writes, so that they can come in
// bulk.
//
// A part is due once its misses have cost about a quarter of what fetching it would, or sooner if another
// part of its segment has been. So no miss brings more
// than a few extents, and a few scattered reads bring none. See journal/decisions/random-reads.md.
class RandomReads {
 public:
  // A read has missed, and fits no scan or working set.
  void on_miss(const ExtentId& extent);

  // Such a miss took so long.
  void on_wait(Duration wait) { shortest_wait_ = std::min(shortest_wait_, wait); }

  // This node or another is writing there. Its misses no longer count, and it is left out until the next.
  void on_write(const ExtentId& extent);

  // Takes the next extent that is due. It may lie past its segment's end.
  std::optional<ExtentId> next();

  bool came_in_bulk(const ExtentId& extent) const;

  void forget(SegmentId segment);

 private:
  static constexpr unsigned kRegionExtents = 64;

  // Evidence is kept by region, so that what is read in one part of a large segment fetches no other.
  struct Region {
    std::array<uint8_t, kRegionExtents> misses{};
    std::bitset<kRegionExtents> written;
    std::bitset<kRegionExtents> due;
    bool fetched = false;
  };

  static ExtentId region_of(const ExtentId& extent) {
    return {extent.segment, extent.index / kRegionExtents * kRegionExtents};
  }
  unsigned extents_per_miss(SegmentId segment) const;

  std::map<ExtentId, Region> regions_;  // by their first extents
  std::deque<ExtentId> due_;            // regions
  std::set<SegmentId> proven_;          // some region of theirs has been due
  Duration shortest_wait_ = Duration::max();
};

}  // namespace keyspan::pages
