#pragma once

#include <map>

#include "pages/hot/dwell_times.h"
#include "pages/prefetch/footprint.h"

namespace keyspan::pages {

// Buffers that lie end to end share a page. Two threads that make many passes over neighbouring buffers would
// move it at every pass, and a move takes longer than most passes. So a thread that comes back for an end of
// its run gets all its ends together, and keeps them for several times as long as that took.
//
// A waiting thread keeps them only briefly, or a row of buffers would be worked on one at a time.
class SharedEnds {
 public:
  // Whether the page is an end of a run that the thread has written in its present interval.
  static bool is_end(const Footprint& used, const Fault& fault);

  // The thread has lost that page, and waits for it. Returns all the ends that it has had to come back for.
  Footprint on_miss(const Fault& fault, Time now);
  void on_answered(uint32_t thread, Duration usual_wait, Time now);

  // At the thread's next call.
  void forget(uint32_t thread) { threads_.erase(thread); }

  DwellTimes::Verdict against_recall(const ExtentId& extent, const PageSet& pages, Time now) const;

 private:
  struct Thread {
    Footprint ends;
    unsigned misses = 0;
    bool waiting = false;
    Duration wait{};
    Time until;
  };

  std::map<uint32_t, Thread> threads_;
};

}  // namespace keyspan::pages
