#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "pager/range_set.h"

namespace keyspan::pager {

class Space;

// The spaces that may write in each extent, so that a save need not visit every process of the node.
class WriterIndex {
 public:
  // Those of the extent that holds the page.
  absl::InlinedVector<Space*, 4> near(pages::SegmentId segment, pages::PageIndex page) const;

 private:
  friend class WritablePages;
  absl::flat_hash_map<std::pair<pages::SegmentId, uint64_t>, absl::flat_hash_set<Space*>> spaces_;
};

// At least every page that one space can write. It keeps the index in step.
class WritablePages {
 public:
  WritablePages(WriterIndex& index, Space* space) : index_(index), space_(space) {}
  WritablePages(const WritablePages&) = delete;
  ~WritablePages();

  void insert(pages::SegmentId segment, pages::PageRange range);
  void inherit(const WritablePages& parent);

  // Returns the smallest range that holds all the pages removed.
  pages::PageRange erase(pages::SegmentId segment, pages::PageRange range);
  pages::PageRange hull(pages::SegmentId segment, pages::PageRange range) const;  // the same, removing none
  void erase_segments(absl::FunctionRef<bool(pages::SegmentId)> is_gone);

 private:
  WriterIndex& index_;
  Space* space_;
  absl::flat_hash_map<pages::SegmentId, RangeSet> pages_;
};

}  // namespace keyspan::pager
