#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "pages/cache/holdings.h"

namespace keyspan::pages {

// Finds the writable pages that are no longer being written. In lazy segments it finds only unused rights.
//
// Protecting a page to learn of its next write would slow a steady writer, so the pages are compared by
// checksum once a period instead. A wrong verdict only saves a page early.
class QuietWatch {
 public:
  struct Verdict {
    PageSet quiet;      // unused, or unchanged since the last check
    PageSet rewritten;  // changed since the last check, and also before it
  };

  QuietWatch(Duration period, Memory& memory) : period_(period), memory_(memory) {}

  // The extent has write rights. Watching it twice changes nothing.
  void watch(const ExtentId& extent, Time now);

  // Call after the holding has given up write rights, or may have only kept ones left.
  void gave_up(const Holding& holding);

  Time next_deadline() const { return schedule_.empty() ? kNever : schedule_.begin()->first; }
  const ExtentId& next_extent() const { return schedule_.begin()->second; }

  // Schedules the next one. Open pages that are `exempt` are not looked at.
  Verdict check(const Holding& holding, const PageSet& exempt, Time now);

 private:
  struct Watched {
    Time due;
    PageSet spared;  // unused, but expected to be
    PageSet summed;
    PageSet changed;             // at the last check
    std::vector<uint64_t> sums;  // by place in the extent
  };

  Duration period_;
  Memory& memory_;
  std::map<ExtentId, Watched> watched_;
  absl::btree_set<std::pair<Time, ExtentId>> schedule_;
};

}  // namespace keyspan::pages
