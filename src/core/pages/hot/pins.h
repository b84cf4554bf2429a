#pragma once

#include <absl/container/btree_map.h>

#include "pages/protocol.h"

namespace keyspan::pages {

// The pages that a node has lately found pinned. It is only a hint: a shard declines a remote execution to a
// page that is no longer pinned, and answers a request for one that has become so.
//
// A page that the node loads several times between changes is fetched for loads, and visited only for stores.
class Pins {
 public:
  bool has(const Fault& fault) const { return pins_.contains({fault.segment, fault.page}); }
  PageSet in(const ExtentId& extent) const;

  void confirm(const Fault& fault, Time now) { pins_[{fault.segment, fault.page}].confirmed = now; }
  void on_result(const Fault& fault, const RemoteExecResult& result, Time now);

  // Those of the pinned `pages` that the node fetches for its loads.
  PageSet copied(const ExtentId& extent, const PageSet& pages) const;

  // Whether a fault on a pinned page is to fetch a copy.
  bool take_copy(const Fault& fault);

  void forget_before(Time time);

 private:
  struct Pin {
    Time confirmed;            // by its shard
    int trips_to_gain = 0;     // that copies would lately have spared
    unsigned copies_left = 0;  // to fetch before it counts again
    bool stored = false;       // by the last visit
  };

  absl::btree_map<std::pair<SegmentId, PageIndex>, Pin> pins_;
};

}  // namespace keyspan::pages
