#pragma once

#include <vector>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// Chooses each call's Expiry: a few times as long as calls have lately taken, by the clock of the call's
// home. A wrong clock costs a round trip, in which it is corrected.
//
// A call outlives its caller's alarm by no more than one round trip.
class ExpiryPolicy {
 public:
  ExpiryPolicy(const Clock& clock, size_t shards) : clock_(clock), homes_(shards) {}

  WallTime now_at(ShardId home) const { return clock_.wall() + homes_[home].lead; }
  Duration usual_life(ShardId home) const;
  Expiry first(ShardId home, Time alarm) const;

  // For a call that its home has given back. It gets longer each time, so that it arrives in the end.
  Expiry next(ShardId home, const Expiry& last, const Expired& expired, Time alarm);

  // For a call that has ended without sleeping.
  void note_answer(ShardId home, const Expiry& expiry);

 private:
  struct Home {
    Duration lead{};       // of its clock
    Duration last_call{};  // so that an overloaded home does not get each call twice
  };

  Duration cut_short(Duration life, Time alarm, Duration round_trip) const;

  const Clock& clock_;
  std::vector<Home> homes_;
  Duration usual_call_{};  // drifts towards the median, which a cut does not move
};

}  // namespace keyspan::sysv
