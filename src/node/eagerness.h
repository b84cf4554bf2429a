#pragma once

#include <algorithm>
#include <utility>

#include "base/back_off.h"
#include "base/time.h"

namespace keyspan::node {

// What a message says of the next one.
enum class Pace : uint8_t {
  Calm,
  Offer,  // its claim is about to come by
  Claim,  // that claim, or its result
  Eager,  // its program calls again as soon as it has an answer
};

// Decides when the next message is so near that an agent should poll for it, since waking costs more than a
// hop does on a fast network. On a slow one, or under steady open-loop load, it stays calm.
class Eagerness {
 public:
  // The pace of a command from this node.
  Pace on_command(Time now) {
    streak_ = now - answered_at_ < kAtOnce ? std::min(streak_ + 1, kStreak * 2) : streak_ / 2;
    commanded_at_ = now;
    if (streak_ < kStreak) return Pace::Calm;
    note(Pace::Eager, now);
    return Pace::Eager;
  }

  void on_answer(Time now) {
    answered_at_ = now;
    if (now - commanded_at_ > kLinger) streak_ /= 2;
  }

  // For a message of this pace.
  void note(Pace pace, Time now) {
    if (pace == Pace::Eager) eager_until_ = now + kLinger;
    if (pace == Pace::Offer && now > claim_until_ && claims_.take_chance()) claim_until_ = now + kClaimTime;
    if (pace != Pace::Claim || claim_until_ == Time()) return;
    if (now <= std::exchange(claim_until_, Time())) {
      claims_.on_hit();
    } else {
      claims_.on_miss();
    }
  }

  Time until() const { return std::max(eager_until_, claim_until_); }

 private:
  static constexpr Duration kAtOnce = 250us;  // room to wake a thread and then an agent
  static constexpr Duration kClaimTime = 400us;
  static constexpr int kStreak = 12;
  static constexpr Duration kLinger = 1ms;

  Time commanded_at_;
  Time answered_at_;
  int streak_ = 0;
  Time eager_until_;
  Time claim_until_;
  BackOff claims_;
};

}  // namespace keyspan::node
