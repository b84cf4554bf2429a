#pragma once

#include <absl/container/btree_map.h>

#include "pages/cache/holdings.h"

namespace keyspan::pages {

// Keeps the write rights to a buffer on the node, for a store that must not wait for any other node.
//
// A keep *gathers* its pages in order: it holds one only if it holds all before it, so two keeps do not wait
// for each other. That ends at its own time, since a page may be long in coming. Once it has them all it can
// be *sealed*, and then lasts until its owner drops it. No keep takes a page that somebody already waits for,
// so keeps that overlap starve nobody.
struct Keep {
  std::vector<std::pair<SegmentId, PageIndex>> pages;
  Time until;
  size_t held = 0;
  bool gave_way = false;
};

class Keeps {
 public:
  explicit Keeps(const Holdings& holdings) : holdings_(holdings) {}

  void add(const std::shared_ptr<Keep>& keep);
  Sealing seal(Keep& keep, Time now);

  // Those of the pages that cannot leave now.
  Busy against_leaving(const ExtentId& extent, const PageSet& pages, Time now);

 private:
  void gather(Keep& keep, Time now) const;

  const Holdings& holdings_;
  std::vector<std::weak_ptr<Keep>> keeps_;
  absl::btree_map<std::pair<SegmentId, PageIndex>, Time> wanted_;  // until then, or until they leave
};

}  // namespace keyspan::pages
