#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <map>
#include <optional>

#include "base/time.h"
#include "pages/layout.h"

namespace keyspan::pages {

// Finds the parts of segments that this node reads at random and nobody writes, so that they can come in
// bulk.
//
// A part is due once its misses have cost about a quarter of what fetching it would, or sooner if its
// segment as a whole is read densely. So no miss brings more than a few extents, and a few scattered reads
// bring none. See journal/random-reads.md.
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
    bool missed = false;
    bool fetched = false;
  };

  // Of a whole segment.
  struct Tally {
    uint64_t misses = 0;
    uint64_t regions = 0;  // that have had any
    bool proven = false;   // to be read densely
  };

  static ExtentId region_of(const ExtentId& extent) {
    return {extent.segment, extent.index / kRegionExtents * kRegionExtents};
  }
  unsigned extents_per_miss(SegmentId segment) const;

  std::map<ExtentId, Region> regions_;  // by their first extents
  std::deque<ExtentId> due_;            // regions
  std::map<SegmentId, Tally> tallies_;
  Duration shortest_wait_ = Duration::max();
};

}  // namespace keyspan::pages
