#pragma once

#include <cstddef>

#include "base/time.h"

namespace keyspan::os {

// Says when an event loop should hand short pieces of work to helper threads. Each hand-over delays its work,
// so that pays only while work queues for the loop, and there are cores for more threads.
// See journal/decisions/shard-loops.md.
class HelperPolicy {
 public:
  static constexpr size_t kCoresPerAgent = 4;
  static constexpr Duration kWindow = 20ms;
  static constexpr Duration kAfterLastFull = 200ms;  // calls come in bursts

  // The cores that this agent has to itself, or its share of them.
  void set_cores(size_t cores) { has_cores_ = cores >= kCoresPerAgent; }

  // From now on it always wants them, which is slow, but lets tests reach that code.
  void force() { is_forced_ = true; }

  bool is_full() const { return is_full_; }
  bool wants_helpers() const { return is_full_ || is_forced_; }

  // Time that a helper has spent on what the loop would otherwise have done.
  void note_help(Duration time) { helped_ += time; }

  // Whether the loop's work is mostly calls just now. A thread's misses wait for each other, and gain
  // nothing.
  void allow(bool allowed) { is_allowed_ = allowed; }

  void note_working_turn() {
    ++turns_;
    allowed_turns_ += is_allowed_ ? 1 : 0;
  }

  // Whether to call judge(), which takes all the time that the loop has been awake.
  bool is_due(Time now) const { return has_cores_ ? now - began_ >= kWindow : is_full_; }
  void judge(Time now, Duration time_awake, bool has_spare_core);

 private:
  bool has_cores_ = false;
  bool is_forced_ = false;
  bool is_allowed_ = true;
  bool is_full_ = false;
  bool was_crowded_ = false;  // in the last window
  Time full_until_;

  // The present window.
  Time began_;
  Duration awake_before_{};
  Duration helped_{};
  int64_t turns_ = 0;
  int64_t allowed_turns_ = 0;
};

}  // namespace keyspan::os
