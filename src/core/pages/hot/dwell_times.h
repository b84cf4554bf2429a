#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "base/time.h"
#include "pages/prefetch/passes.h"

namespace keyspan::pages {

// Decides which pages must stay on the node a little longer, so that the threads that fetched them get
// work done.
//
// A fetched page stays for the hold window. A thread that misses a page it has missed lately may be stuck
// on one instruction that needs several. While it waits, it keeps its recent pages that sort before the
// missing one, an order in which nodes cannot wait for each other in a circle. It then keeps them all
// until it has run.
class DwellTimes {
 public:
  // No page is kept from another node for longer, whatever its threads are waiting for.
  static constexpr Duration kLongest = 100ms;

  struct Verdict {
    PageSet kept;
    Time retry = kNever;  // when to ask again about them
  };

  DwellTimes(Duration window, Memory& memory) : window_(window), memory_(memory) {}

  void missed(const Fault& fault, Time now);

  // The wait that missed() began is over.
  void answered(const Fault& fault, Time now);
  void forget(uint32_t thread);

  Passes& passes() { return passes_; }

  // The pages stay until then, unless this node chooses to give them up.
  void keep(const ExtentId& extent, const PageSet& pages, Time until, Time now);

  // For pages that another node wants.
  Verdict against_recall(const ExtentId& extent, const PageSet& pages, Time now);

  // For pages that this node wants to give up. A releasing call must not wait out the window.
  Verdict against_saving(const ExtentId& extent, const PageSet& pages, Time now) {
    return judge(extent, pages, Duration::zero(), now);
  }

 private:
  // An x86 string move whose source and target both straddle a boundary needs this many pages.
  static constexpr size_t kRecent = 4;

  struct Miss {
    std::pair<SegmentId, PageIndex> page;
    Time at;  // when it was answered, or began if it has not been
  };

  struct Thread {
    absl::InlinedVector<Miss, kRecent> misses;  // latest last; never empty
    bool waiting = false;
    bool insisting = false;  // the latest miss is a repeat, and the thread has not run since
  };

  struct Kept {
    ExtentId extent;
    PageSet pages;
    Time until;
  };

  Verdict judge(const ExtentId& extent, const PageSet& pages, Duration window, Time now);
  Time kept_until(uint32_t id, Thread& thread, const Miss& miss, Duration window, Time now);

  Duration window_;
  Memory& memory_;
  absl::btree_map<uint32_t, Thread> threads_;
  std::vector<Kept> kept_;
  Passes passes_;
  Time next_sweep_;
};

}  // namespace keyspan::pages
