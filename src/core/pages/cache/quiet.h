#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "pages/cache/holdings.h"

namespace keyspan::pages {

// Finds the writable pages that are no longer being written.
//
// Protecting a page to learn of its next write would slow a steady writer, so the pages are compared by
// checksum once a period instead. A wrong verdict only saves a page early.
//
// A program that sweeps a large array again and again leaves each page alone for a while, and saving the
// array on every sweep would hold it to the network's speed. So the period of swept extents, and only
// theirs, grows with their number. That also bounds the cost of the checksums.
class QuietWatch {
 public:
  QuietWatch(const CacheOptions& options, Memory& memory) : options_(options), memory_(memory) {}

  // The extent has write rights. Watching it twice changes nothing.
  void watch(const ExtentId& extent, bool swept, Time now);
  bool swept(const ExtentId& extent) const { return watched_.contains(extent) && watched_.at(extent).swept; }

  // Call after the holding has given up write rights.
  void gave_up(const Holding& holding);

  Time next_deadline() const { return schedule_.empty() ? kNever : schedule_.begin()->first; }
  const ExtentId& next_extent() const { return schedule_.begin()->second; }

  // The pages to give back: unused, or unchanged since the last check. Schedules the next one.
  PageSet check(const Holding& holding, Time now);

 private:
  struct Watched {
    bool swept = false;
    Time checked;
    Time due;
    PageSet summed;
    std::vector<uint64_t> sums;  // by place in the extent
  };

  Duration period(const Watched& watched) const;

  const CacheOptions& options_;
  Memory& memory_;
  std::map<ExtentId, Watched> watched_;
  absl::btree_set<std::pair<Time, ExtentId>> schedule_;
  uint64_t swept_extents_ = 0;
};

}  // namespace keyspan::pages
