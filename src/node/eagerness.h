#pragma once

#include <cstdint>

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
  // While it lives, what the node sends is caused by one input of this pace.
  class Cause {
   public:
    Cause(Eagerness& eagerness, Pace pace) : eagerness_(eagerness) { eagerness_.cause_ = pace; }
    ~Cause() {
      eagerness_.cause_ = Pace::Calm;
      eagerness_.step_offers_ = false;
    }
    Cause(const Cause&) = delete;
    Cause& operator=(const Cause&) = delete;

   private:
    Eagerness& eagerness_;
  };

  // The paces of what this node sends. A step's previews come before its forward.
  Pace of_command(Time now);
  Pace of_preview(Time now);
  Pace of_forward();
  Pace of_answer() const { return cause_ == Pace::Offer ? Pace::Calm : cause_; }

  // For what it receives.
  void note(Pace pace, Time now);
  void on_answer(Time now);

  Time until() const;

 private:
  static constexpr Duration kShortestLinger = 1ms;

  void note_eager(Time now);

  Pace cause_ = Pace::Calm;
  bool step_offers_ = false;
  Time commanded_at_;
  Time answered_at_;
  int streak_ = 0;
  Time eager_at_;
  Duration linger_ = kShortestLinger;
  Time claim_until_;
  BackOff claims_;
};

}  // namespace keyspan::node
