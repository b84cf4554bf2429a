#pragma once

#include <vector>

#include "base/time.h"
#include "pages/layout.h"
#include "pages/report.h"

namespace keyspan::pages {

// The few pages of a shard that nodes take from each other most often. Only heuristics and reports use it.
class Heat {
 public:
  void count_conflict(SegmentId segment, PageIndex page, NodeId node, WallTime now);
  void forget(SegmentId segment);

  PageSet hot_pages(const ExtentId& extent, WallTime now) const;
  void add_to(Report& report, WallTime now) const;

  KS_FIELDS(entries_)

 private:
  struct Entry {
    SegmentId segment = 0;
    PageIndex page = 0;
    int64_t second = 0;     // of the last conflict
    uint32_t current = 0;   // conflicts in that second
    uint32_t previous = 0;  // and in the one before
    std::vector<NodeId> nodes;

    uint32_t rate(int64_t now) const;
    KS_FIELDS(segment, page, second, current, previous, nodes)
  };

  std::vector<Entry> entries_;
};

}  // namespace keyspan::pages
