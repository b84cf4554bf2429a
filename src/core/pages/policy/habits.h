#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "pages/layout.h"

namespace keyspan::pages {

// Learns how long a run of pages each thread updates at a time: a tile under a lock, or a row of a slab.
//
// Other nodes queue for that lock, so every wait counts. A scan would find each run's length anew, and
// overshoot into a tile that another node is using. A habit asks for exactly the last run's length, and says
// which runs to pass on without keeping a copy, so that the next writer waits for no recall.
class Habits {
 public:
  static constexpr uint64_t kShortest = 8;
  static constexpr uint64_t kLongest = 512;

  struct Guess {
    PageRange range;
    Access access = Access::Read;
  };

  // A spell of runs ends when its thread releases, or pauses for this long.
  explicit Habits(Duration pause) : pause_(pause) {}

  // Notes a fault, and returns the pages to ask for, or nothing if it fits no habit.
  std::optional<Guess> follow(const Fault& fault, bool held, Time now);

  // The fault is being answered. Returns the page at which a writer must fault again, if it gets that far:
  // nothing else shows where its run ends.
  PageIndex resume(const Fault& fault, Time now);

  // Returns the thread's finished runs that another node will probably write next.
  std::vector<SegmentRange> release(uint32_t thread);

  void forget_thread(uint32_t thread);
  void forget_segment(SegmentId segment);

 private:
  // What a thread's latest runs say of its next.
  struct Habit {
    uint64_t last = 0;    // the length of the run before, if that was of a habit's size
    uint64_t before = 0;  // and of the one before that
    bool rough = false;   // one of the two may have been much longer

    bool steady() const;
    uint64_t most() const { return steady() ? std::max(last, before) : last; }
    uint64_t least() const { return steady() ? std::min(last, before) : last; }
  };

  // A thread's latest run in one segment.
  struct Run {
    Habit habit;
    PageIndex first = 0;
    uint64_t length = 0;   // up to the last page known to be written
    uint64_t mapped = 0;   // up to the last page that may be written
    uint64_t earlier = 0;  // runs in this spell
    bool fetched = false;  // the node had no copy of the first page
    bool broken = false;   // the rest of the spell is left to scans
    bool released = false;
    bool follows_rough = false;
    Time at;

    uint64_t lesson() const { return broken || length < kShortest ? 0 : length; }
    bool is_rough() const;
    bool reaches(const Fault& fault) const;
    std::optional<Guess> guess(const Fault& fault) const;
    uint64_t stop_after(uint64_t offset) const;
  };

  Duration pause_;
  std::map<std::pair<uint32_t, SegmentId>, Run> runs_;  // by thread
  uint64_t fetched_tiles_ = 0;
};

}  // namespace keyspan::pages
