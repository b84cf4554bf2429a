#pragma once

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::os {

// For an agent that shares its machine with more agents than that has cores. Each wakes for a message or two,
// on cold caches, and soon they mostly wait for cores. An agent that naps after a turn, watching nothing, is
// woken by no sender, and then takes several messages at once. See journal/decisions/polling-and-naps.md.
class Naps {
 public:
  static constexpr Duration kLongest = 1500us;

  // The calling thread's time on a core, and in line for one.
  struct Times {
    Duration running{};
    Duration waiting{};
  };

  // The agents on this machine. With up to two for each core there are no naps.
  void set_agents(size_t agents);

  void allow(bool allowed) { allowed_ = allowed; }

  bool is_crowded() const { return length_ > 0ns; }

  // From the start of a turn to that of the next.
  Duration length(Time now);

  // A nap grows while the thread waits for longer than it runs, and otherwise shrinks.
  static Duration next_length(Duration length, Times spent, Duration elapsed);

 private:
  Fd statistics_;  // while the machine is crowded
  Time read_at_;
  Times times_;
  Duration length_{};
  bool allowed_ = true;
};

}  // namespace keyspan::os
