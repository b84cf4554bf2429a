// The processes of one run. They meet through System V queues, so they need no shared files.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "bench/tally.h"

namespace keyspan::bench {

// Every member must make the same calls in the same order. Members form a tree under rank 0.
class Team {
 public:
  // Uses the keys from `first_key` to first_key + size / 16 + 1.
  Team(key_t first_key, int rank, int size);

  int rank() const { return rank_; }
  int size() const { return size_; }

  // Waits for everyone. Rank 0 gets the total of all tallies; the others get a part of it.
  Tally total(Tally mine);
  void barrier() { total({}); }
  // Waits for everyone, and returns rank 0's value.
  uint64_t share(uint64_t value);
  // Sleeps until a moment common to all, which it returns.
  Time start_together();
  // Waits for everyone below this member, and removes its queues.
  void disband();

 private:
  // Separate directions, so that a full queue of reports never blocks an announcement.
  struct Queues {
    int up = -1;
    int down = -1;
  };

  Tally gather(Tally mine);
  uint64_t announce(uint64_t value);

  int rank_;
  int size_;
  int first_child_;
  int children_;
  Queues to_parent_;
  Queues to_children_;
};

}  // namespace keyspan::bench
