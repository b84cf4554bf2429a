#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "pages/memory.h"

namespace keyspan::pages {

// Learns how long a run of pages each thread updates between two releases, as it does a tile under a lock.
//
// Other nodes queue for that lock, so every wait counts. A scan would find each run's length anew, and
// overshoot into a tile that another node is using. A habit asks for exactly the last run's length, and says
// which runs to pass on without keeping a copy, so that the next writer waits for no recall.
class Habits {
 public:
  static constexpr uint64_t kShortest = 8;
  static constexpr uint64_t kLongest = 64;

  struct Run {
    SegmentId segment = 0;
    PageRange range;
  };

  // A spell also ends when its thread pauses for this long.
  explicit Habits(Duration pause) : pause_(pause) {}

  // Notes a fault, and returns the pages to ask for with its access, or nothing if it fits no habit.
  std::optional<PageRange> follow(const Fault& fault, bool held, Time now);

  // The fault is being answered. Returns the page at which a writer must fault again, if it gets that far:
  // nothing else shows where its run ends.
  PageIndex resume(const Fault& fault, Time now);

  // The node is saving its work. Returns the finished runs that another node will probably write next.
  std::vector<Run> release();

  void forget_thread(uint32_t thread);
  void forget_segment(SegmentId segment);

 private:
  using Key = std::pair<uint32_t, SegmentId>;

  // What one thread does in one segment, from its first fault to a release.
  struct Spell {
    uint64_t habit = 0;  // the length of the spell before, if that was a run of a habit's size
    PageIndex first = 0;
    uint64_t length = 0;  // up to the last page known to be written
    uint64_t mapped = 0;  // up to the last page that may be written
    bool is_run = true;
    bool fetched = false;      // the node had no copy of the first page
    bool interrupted = false;  // since its last new page, by a release that seemed to be another thread's
    bool may_be_two = false;   // if it was the thread's own, and its next run was adjacent
    bool waiting = false;
    std::optional<PageIndex> written;  // the last write fault answered since any release
    Time at;

    uint64_t lesson() const {
      if (!is_run || length < kShortest) return 0;
      return may_be_two ? std::min(length, habit) : length;
    }
  };

  bool goes_on(const Spell& spell, bool open, const Fault& fault, Time now) const;

  Duration pause_;
  std::map<Key, Spell> spells_;  // the latest of each
  absl::btree_set<Key> open_;
  uint64_t fetched_runs_ = 0;
};

}  // namespace keyspan::pages
