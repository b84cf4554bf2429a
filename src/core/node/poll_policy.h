#pragma once

#include <cstdint>

#include "base/back_off.h"
#include "base/time.h"

namespace keyspan::node {

// What a message says of the next one.
enum class PollHint : uint8_t {
  Calm,
  Offer,  // its claim is about to come by
  Claim,  // that claim, or its result
  Eager,  // its program calls again as soon as it has an answer
};

// Decides when the next message is so near that an agent should poll for it, since waking costs more than a
// hop does on a fast network. On a slow one, or under steady open-loop load, it stays calm.
class PollPolicy {
 public:
  // While it lives, what the node sends is caused by one input of this hint.
  class Cause {
   public:
    Cause(PollPolicy& poll_policy, PollHint hint) : poll_policy_(poll_policy) { poll_policy_.cause_ = hint; }
    ~Cause() {
      poll_policy_.cause_ = PollHint::Calm;
      poll_policy_.step_offers_ = false;
    }
    Cause(const Cause&) = delete;
    Cause& operator=(const Cause&) = delete;

   private:
    PollPolicy& poll_policy_;
  };

  // The hints of what this node sends. A step's previews come before its forward.
  PollHint of_command(Time now);
  PollHint of_preview(Time now);
  PollHint of_forward();
  PollHint of_answer() const { return cause_ == PollHint::Offer ? PollHint::Calm : cause_; }

  // For what it receives.
  void note(PollHint hint, Time now);
  void on_answer(Time now);

  // For each message about pages, to or from another node. A miss is a chain of them: the request, perhaps a
  // recall and its return, and the grant. So each suggests that another is near.
  void on_page_sent(Time now);
  void on_page_received(Time now);

  Time until() const;

  // For every message of a call or a page. While these keep coming within milliseconds, the next one is worth
  // waiting for on a core that nobody is likely to want.
  void on_traffic(Time now, bool is_about_pages = false);
  Time steady_until() const;

  // Whether over three quarters of the last hundred or so of those messages were of calls.
  bool is_mostly_calls() const { return page_share_ < 0.25; }

 private:
  static constexpr Duration kShortestLinger = 1ms;

  void note_eager(Time now);

  PollHint cause_ = PollHint::Calm;
  bool step_offers_ = false;
  Time commanded_at_;
  Time answered_at_;
  int streak_ = 0;
  Time eager_at_;
  Duration linger_ = kShortestLinger;
  Time claim_until_;
  BackOff claims_;
  Time pages_until_;
  BackOff pages_;
  Time traffic_at_;
  int steadiness_ = 0;
  double page_share_ = 0;
};

}  // namespace keyspan::node
