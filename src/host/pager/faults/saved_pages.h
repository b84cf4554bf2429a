#pragma once

#include <absl/container/btree_map.h>

#include "pages/layout.h"
#include "programs/waits.h"

namespace keyspan::pager {

// Remembers why the node's copies of strict pages were last saved, so that a profile can say so.
class SavedPages {
 public:
  void on_leaving(const pages::Leaving& leaving) {
    using Reason = pages::Leaving::Reason;
    if (is_lazy(leaving.segment)) return;
    const auto entry = extents_.try_emplace(pages::ExtentId::of(leaving.segment, leaving.first)).first;
    const auto update = [&](pages::PageSet& saved, Reason reason) {
      saved =
          (leaving.reason == reason ? saved | leaving.written : saved - leaving.written) - leaving.dropped;
    };
    update(entry->second.released, Reason::Released);
    update(entry->second.chosen, Reason::Chosen);
    if ((entry->second.released | entry->second.chosen).none()) extents_.erase(entry);
  }

  programs::SavedBy cause_of(const pages::Fault& fault) const {
    using programs::SavedBy;
    const auto entry = extents_.find(pages::ExtentId::of(fault.segment, fault.page));
    if (fault.access != pages::Access::Write || entry == extents_.end()) return SavedBy::Nothing;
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
  };

  absl::btree_map<pages::ExtentId, Saved> extents_;
};

}  // namespace keyspan::pager
