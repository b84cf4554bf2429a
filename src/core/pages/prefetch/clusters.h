#pragma once

#include <absl/container/btree_map.h>

#include <tuple>

#include "base/time.h"
#include "pages/layout.h"

namespace keyspan::pages {

// Finds a thread's misses that lie close together but make no scan, as in a transpose, a gather through an
// index, or a tile of a volume.
//
// An extent costs about as much to fetch as several misses. So once a thread has missed a few separate runs
// of one, each further miss asks for twice as many pages around it. The count ends when the thread releases
// or pauses, and when another node takes a page there, since guesses would then be in that node's way.
class Clusters {
 public:
  // For a miss that nothing foresaw, by a thread that last `released` then. Returns the pages to guess.
  PageSet on_miss(const Fault& fault, Time released, Time now);
  void on_recall(const ExtentId& extent);

 private:
  using Key = std::tuple<ExtentId, uint32_t, Access>;  // with the thread

  struct Tally {
    PageSet missed;
    unsigned head_start = 0;
    Time last;

    unsigned level() const { return head_start + missed.runs(); }
  };

  absl::btree_map<Key, Tally> tallies_;
  Time next_sweep_;
};

}  // namespace keyspan::pages
