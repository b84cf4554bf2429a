#pragma once

#include "sim/hardware.h"

namespace keyspan::sim {

// The warden's rules for one incarnation: freeze shortly before the lease ends, thaw when it is renewed,
// and let a kernel timer kill the programs at its end if they were not frozen.
class Warden {
 public:
  struct Hooks {
    std::function<void(bool frozen)> on_freeze;
    Action on_fence;
  };

  Warden(Simulation& sim, const DriftingClock& clock, Duration lease, Hooks hooks)
      : sim_(sim), clock_(clock), freeze_ahead_(lease / 10), hooks_(std::move(hooks)) {}

  void extend_lease(Time lease_end);

  // A stalled warden neither freezes nor thaws, nor moves its timer.
  void set_stalled(bool stalled);
  void retire() { retired_ = true; }

  bool frozen() const { return frozen_; }

 private:
  void look();
  void look_at(Time time);

  Simulation& sim_;
  const DriftingClock& clock_;
  const Duration freeze_ahead_;
  const Hooks hooks_;
  Time lease_end_ = Time::min();
  Time fence_at_ = kNever;
  Instant next_look_ = kEndOfTime;
  bool frozen_ = false;
  bool stalled_ = false;
  bool retired_ = false;
};

}  // namespace keyspan::sim
