#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"
#include "pages/prefetch/footprint.h"

namespace keyspan::pages {

// Follows threads that share a record of several pages with no call between them, as a seqlock's users do. A
// *pass* is a thread's faults in one extent, with no pause between.
//
// Page by page, a reader would never see one version, and a writer would always be half done. So a thread
// that misses a page of its last pass asks for all of them, and keeps them until this pass is over.
class Passes {
 public:
  // Returns the other pages to ask for.
  Footprint::Part on_fault(const Fault& fault, bool missed, Time now);
  void on_asked(uint32_t thread, const PageSet& pages) { threads_.at(thread).asked = pages; }
  void on_grant(const ExtentId& extent, const PageSet& pages);
  void on_mapped(const Fault& fault, const PageSet& pages, Access access, Time now);

  // The thread has made a call, or has gone.
  void forget(uint32_t thread) { threads_.erase(thread); }

  // Calls `keep` with pages that must stay, and until when.
  template <class Keep>
  void for_each_kept(const ExtentId& extent, Time now, Keep keep) const {
    for (const auto& [id, thread] : threads_) {
      if (thread.extent != extent || !thread.repeats || now >= thread.began + kLongest) continue;
      const PageSet pages = thread.last.used | thread.present.used;
      if (!thread.awaited) {
        keep(pages, thread.active + kPause);
        continue;
      }
      // Nodes must not wait for each other in a circle. A shard grants one request's pages before the next
      // one's, and the rest are kept in order, as in DwellTimes.
      const bool same_request = (thread.asked - thread.granted).has(*thread.awaited);
      keep(pages & (PageSet::span(0, *thread.awaited) | (same_request ? thread.granted : PageSet())),
           now + kPause / 4);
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
    PageSet asked;  // together, as the pass began
    PageSet granted;
    std::optional<unsigned> awaited;
    bool mended = false;   // `last` has pages of the pass before, which a slow thread seemed to leave out
    bool repeats = false;  // the present pass has missed a page of the last
  };

  absl::btree_map<uint32_t, Thread> threads_;
};

}  // namespace keyspan::pages
