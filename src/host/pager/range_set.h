#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>

#include "pages/memory.h"

namespace keyspan::pager {

// The pages in both ranges. There may be none.
inline pages::PageRange overlap(pages::PageRange a, pages::PageRange b) {
  const pages::PageIndex first = std::max(a.first, b.first);
  return {first, std::max(first, std::min(a.end(), b.end())) - first};
}

// A set of pages, stored as runs.
class RangeSet {
 public:
  bool empty() const { return runs_.empty(); }

  void insert(pages::PageRange range);

  // Returns the smallest range that holds all the pages removed.
  pages::PageRange erase(pages::PageRange range);

  // What erase() would return.
  pages::PageRange hull(pages::PageRange range) const;

  // The first member that is not below `page`.
  std::optional<pages::PageIndex> next(pages::PageIndex page) const;

 private:
  absl::btree_map<pages::PageIndex, pages::PageIndex> runs_;  // end -> first
};

}  // namespace keyspan::pager
