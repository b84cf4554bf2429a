#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "pages/holdings.h"

namespace keyspan::pages {

// Finds the writable pages that are no longer being written.
//
// Protecting a page to learn of its next write would slow a steady writer, so the pages are compared by
// checksum once a period instead. A wrong verdict only saves a page early.
class QuietWatch {
 public:
  QuietWatch(Duration period, Memory& memory) : period_(period), memory_(memory) {}

  // The extent has write rights. Watching it twice changes nothing.
  void watch(const ExtentId& extent, Time now);

  // Call after the holding has given up write rights.
  void gave_up(const Holding& holding);

  Time next_deadline() const { return schedule_.empty() ? kNever : schedule_.begin()->first; }
  const ExtentId& next_extent() const { return schedule_.begin()->second; }

  // The pages to give back: unused, or unchanged since the last check. Schedules the next one.
  PageSet check(const Holding& holding, Time now);

  // The extents that have write rights, in order.
  std::vector<ExtentId> extents() const;

 private:
  struct Watched {
    Time due;
    PageSet summed;
    std::vector<uint64_t> sums;  // by place in the extent
  };

  Duration period_;
  Memory& memory_;
  std::map<ExtentId, Watched> watched_;
  absl::btree_set<std::pair<Time, ExtentId>> schedule_;
};

}  // namespace keyspan::pages
