#pragma once

// What the page shards tell an operator.

#include <vector>

#include "model/ids.h"
#include "pages/memory.h"

namespace keyspan::pages {

struct LostPages {
  SegmentId segment = 0;
  PageRange range;
  Origin writer;  // had them out for writing when it was expelled

  KS_FIELDS(segment, range, writer)
};

struct HotPage {
  SegmentId segment = 0;
  PageIndex page = 0;
  uint32_t conflicts_per_second = 0;  // requests that had to take the page from another node
  std::vector<NodeId> nodes;          // the latest contenders
  bool pinned = false;                // then the conflicts are those that it would have had

  KS_FIELDS(segment, page, conflicts_per_second, nodes, pinned)
};

struct Report {
  uint64_t saved_pages = 0;     // that hold anything but zeros
  uint64_t resident_pages = 0;  // of the segments that a Count names
  uint64_t lost_pages = 0;
  std::vector<LostPages> lost;  // in order; cut short if there are very many
  std::vector<HotPage> hot;     // hottest first
  uint32_t lost_shards = 0;     // that have lost every copy at some time, and the pages on them
  uint32_t silent_shards = 0;   // that did not answer in time
  uint32_t cleared_shards = 0;  // lost ones, whose whole share of a segment a ClearLost has zeroed

  KS_FIELDS(saved_pages, resident_pages, lost_pages, lost, hot, lost_shards, silent_shards, cleared_shards)
};

// Adds `part` to `whole`, puts the lists in order, joins neighbouring ranges and cuts the lists short.
void merge(Report& whole, const Report& part);

}  // namespace keyspan::pages
