#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "pages/protocol.h"

namespace keyspan::pages {

// Finds threads that *walk* through an array in a pinned page, with a loop that its shard cannot run. Each
// element would cost a remote execution, so they are to fetch the page.
class Walks {
 public:
  // For a fault on a pinned page. Returns whether it is part of a walk.
  bool on_fault(const Fault& fault, Time now);

  // The thread has its page, or the result of its remote execution.
  void on_answer(uint32_t thread, Time now);

  // The thread has made a call, waited for another, or ended.
  void forget(uint32_t thread) { threads_.erase(thread); }

 private:
  static constexpr size_t kMostArrays = 4;  // in one loop

  struct Walk {
    std::pair<SegmentId, PageIndex> page;
    uint16_t offset = 0;
    int steps = 0;  // in one direction, and negative if that is down
  };

  struct Thread {
    absl::InlinedVector<Walk, kMostArrays> walks;
    Time faulted;
    Time answered;
  };

  absl::btree_map<uint32_t, Thread> threads_;
};

}  // namespace keyspan::pages
