#pragma once

// How segments are cut into extents, and extents spread over the page shards.

#include <compare>
#include <vector>

#include "model/lazy_segments.h"
#include "model/settings.h"
#include "pages/memory.h"
#include "pages/page_set.h"

namespace keyspan::pages {

struct ExtentId {
  SegmentId segment = 0;
  uint64_t index = 0;

  static ExtentId of(SegmentId segment, PageIndex page) { return {segment, page / kExtentPages}; }

  PageIndex first_page() const { return index * kExtentPages; }
  PageRange range(unsigned first, unsigned end) const { return {first_page() + first, end - first}; }

  // The runs of `pages`, starting with the one that holds `place`.
  std::vector<PageRange> ranges(const PageSet& pages, unsigned place) const {
    std::vector<PageRange> runs;
    pages.for_each_run([&](unsigned first, unsigned end) {
      runs.insert(first <= place && place < end ? runs.begin() : runs.end(), range(first, end));
    });
    return runs;
  }

  // The part of a range of the same segment that lies in this extent.
  PageSet clip(PageRange range) const {
    auto place = [&](PageIndex page) {
      return static_cast<unsigned>(std::clamp(page, first_page(), first_page() + kExtentPages) -
                                   first_page());
    };
    return PageSet::span(place(range.first), place(range.end()));
  }

  auto operator<=>(const ExtentId&) const = default;
  KS_FIELDS(segment, index)
};

// A page's place in its extent.
inline unsigned place_of(PageIndex page) { return page % kExtentPages; }

inline uint64_t page_count(const SegmentInfo& segment) {
  return segment.size / kPageSize + (segment.size % kPageSize != 0 ? 1 : 0);
}

ShardId shard_of(const Settings& settings, const ExtentId& extent);

// Every shard that may hold a page of the range, in order.
std::vector<ShardId> shards_of(const Settings& settings, SegmentId segment, PageRange range);

}  // namespace keyspan::pages
