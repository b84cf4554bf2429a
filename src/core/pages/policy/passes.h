#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"
#include "pages/policy/footprint.h"

namespace keyspan::pages {

// Follows threads that share a record of several pages with no call between them, as a seqlock's users do. A
// *pass* is a thread's faults in one extent, with no pause between.
//
// Page by page, a reader would never see one version, and a writer would always be half done. So a thread
// that misses a page of its last pass asks for all of them together, and keeps them until this pass is over.
// It keeps none while it waits, so that nodes cannot wait for each other in a circle.
class Passes {
 public:
  // Returns the pages to ask for.
  Footprint::Part on_fault(const Fault& fault, bool missed, Time now);
  void on_mapped(const Fault& fault, const PageSet& pages, Access access, Time now);

  // The thread has made a call, or has gone.
  void forget(uint32_t thread) { threads_.erase(thread); }

  // Calls `keep` with pages that must stay, and until when.
  template <class Keep>
  void for_each_kept(const ExtentId& extent, Time now, Keep keep) const {
    for (const auto& [id, thread] : threads_) {
      if (thread.extent == extent && thread.repeats && !thread.waiting && now < thread.began + kLongest)
        keep(thread.last.used | thread.present.used, thread.active + kPause);
    }
  }

 private:
  static constexpr Duration kPause = 500us;
  static constexpr Duration kLongest = 20ms;

  struct Thread {
    ExtentId extent;
    Footprint::Part last;
    Footprint::Part present;
    Time began;
    Time active;
    bool waiting = false;
    unsigned mends =
        0;  // passes in a row that seemed to leave out pages of `last`, as one that is cut short does
    bool repeats = false;  // the present pass has missed a page of the last
  };

  absl::btree_map<uint32_t, Thread> threads_;
};

}  // namespace keyspan::pages
