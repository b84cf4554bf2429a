#pragma once

#include <absl/container/btree_map.h>

#include "pages/layout.h"

namespace keyspan::pages {

// Pages that a thread uses, in any segments, and those of them that it writes.
class Footprint {
 public:
  struct Part {
    PageSet used;
    PageSet written;

    const PageSet& with(Access access) const { return access == Access::Read ? used : written; }
    bool operator==(const Part&) const = default;
  };
  using Parts = absl::btree_map<ExtentId, Part>;

  const Parts& parts() const { return parts_; }
  bool empty() const { return parts_.empty(); }
  uint64_t count() const;
  Part in(const ExtentId& extent) const;
  bool has(SegmentId segment, PageIndex page, Access access) const {
    return in(ExtentId::of(segment, page)).with(access).has(place_of(page));
  }

  Footprint written() const;
  Footprint in_lazy_segments() const;

  // How many pages in a row, from `first` on, are used with `access`.
  uint64_t run_length(SegmentId segment, PageIndex first, Access access) const;

  void add(const ExtentId& extent, const PageSet& pages, Access access);
  void add(SegmentId segment, PageRange range, Access access);
  void forget(SegmentId segment) {
    parts_.erase(parts_.lower_bound({segment, 0}), parts_.upper_bound({segment, UINT64_MAX}));
  }

  Footprint& operator|=(const Footprint& other);
  Footprint operator&(const Footprint& other) const;
  Footprint operator-(const Footprint& other) const;
  bool operator==(const Footprint&) const = default;

 private:
  Parts parts_;  // none is empty
};

}  // namespace keyspan::pages
