#pragma once

#include <absl/container/btree_map.h>

#include "pages/layout.h"
#include "programs/waits.h"

namespace keyspan::pager {

// Remembers why the node last gave up its rights to pages, so that a profile can say so.
class SavedPages {
 public:
  void on_leaving(const pages::Leaving& leaving) {
    using Reason = pages::Leaving::Reason;
    const auto entry = extents_.try_emplace(pages::ExtentId::of(leaving.segment, leaving.first)).first;
    const auto update = [&](pages::PageSet& saved, Reason reason) {
      saved =
          (leaving.reason == reason ? saved | leaving.written : saved - leaving.written) - leaving.dropped;
    };
    update(entry->second.released, Reason::Released);
    update(entry->second.chosen, Reason::Chosen);
    const pages::PageSet left = leaving.written | leaving.dropped;
    pages::PageSet& taken = entry->second.taken;
    taken = leaving.reason == Reason::Recalled ? taken | left : taken - left;
    if ((entry->second.released | entry->second.chosen | taken).none()) extents_.erase(entry);
  }

  bool was_taken(const pages::Fault& fault) const {
    const auto entry = extents_.find(pages::ExtentId::of(fault.segment, fault.page));
    return entry != extents_.end() && entry->second.taken.has(pages::place_of(fault.page));
  }

  programs::SavedBy cause_of(const pages::Fault& fault) const {
    using programs::SavedBy;
    const auto entry = extents_.find(pages::ExtentId::of(fault.segment, fault.page));
    if (fault.access != pages::Access::Write || is_lazy(fault.segment) || entry == extents_.end())
      return SavedBy::Nothing;
    const unsigned place = pages::place_of(fault.page);
    if (entry->second.released.has(place)) return SavedBy::Release;
    return entry->second.chosen.has(place) ? SavedBy::Node : SavedBy::Nothing;
  }

  void forget(pages::SegmentId segment) {
    extents_.erase(extents_.lower_bound({segment, 0}), extents_.upper_bound({segment, UINT64_MAX}));
  }

 private:
  struct Saved {
    pages::PageSet released;
    pages::PageSet chosen;
    pages::PageSet taken;  // by another node
  };

  absl::btree_map<pages::ExtentId, Saved> extents_;
};

}  // namespace keyspan::pager
