#pragma once

#include <functional>
#include <map>

#include "pages/cache/holdings.h"
#include "pages/policy/working_sets.h"

namespace keyspan::pages {

// A fault on a page that is already here costs a thread two wake-ups, which is more than mapping a hundred
// pages. So once a fault has borne out a forecast that has long been right, the rest of it is mapped without
// any, and pages that are still on their way are mapped as they come.
class MapAhead {
 public:
  // Records that the fault's thread has used the pages, and readies them to be mapped.
  using Use = std::function<void(Holding&, const Fault&, const PageSet&, Access)>;

  MapAhead(Memory& memory, Holdings& holdings, WorkingSets& working_sets, Use use)
      : memory_(memory), holdings_(holdings), working_sets_(working_sets), use_(std::move(use)) {}

  // Call just before the thread is resumed. Only if it `may_write` is any page mapped for that.
  void on_fault(const Fault& fault, bool may_write);
  void on_grant(Holding& holding, const PageSet& pages);

  // The thread's interval is over.
  void forget(uint32_t thread) {
    begun_.erase(begun_.lower_bound({thread, 0}), begun_.upper_bound({thread, UINT64_MAX}));
  }
  void leave(uint32_t process, SegmentId segment);
  void clear() { begun_.clear(); }

 private:
  struct Begun {
    Fault fault;
    bool may_write = false;
  };

  void map(const Begun& begun, Holding& holding, const PageSet& among);

  Memory& memory_;
  Holdings& holdings_;
  WorkingSets& working_sets_;
  Use use_;
  std::map<std::pair<uint32_t, SegmentId>, Begun> begun_;
};

}  // namespace keyspan::pages
