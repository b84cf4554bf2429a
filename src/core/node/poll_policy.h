#pragma once

#include "base/time.h"

namespace keyspan::node {

// Decides when the next message is so near that an agent should poll for it, since waking costs more than a
// hop does on a fast network.
//
// A message is *eager* if it serves programs that wait for each other: they fault, they sleep until another
// posts, or they call back to back. An agent polls for a while after each such event. Calls that never block
// and have pauses between them are calm, and so is all that crosses a slow network.
class PollPolicy {
 public:
  // While it lives, what the node sends is caused by one message.
  class Cause {
   public:
    Cause(PollPolicy& poll_policy, bool eager) : poll_policy_(poll_policy) { poll_policy_.cause_ = eager; }
    ~Cause() { poll_policy_.cause_ = false; }
    Cause(const Cause&) = delete;
    Cause& operator=(const Cause&) = delete;

   private:
    PollPolicy& poll_policy_;
  };

  void set_slow_network(bool slow) { slow_network_ = slow; }

  // Whether what this node sends is eager. A step's previews come before its other messages.
  bool of_command(Time now);
  bool of_preview(Time now);
  bool of_effect() const { return cause_; }

  void on_eager_message(Time now);
  void on_answer(Time now);
  void on_sleeper_served(Time now);
  void on_fault(Time now);

  Time until() const;

 private:
  void note_event(Time now);

  bool slow_network_ = false;
  bool cause_ = false;
  Time commanded_at_;
  Time answered_at_;
  int streak_ = 0;  // of calls made back to back
  Time waited_at_;  // when a thread of this node last did
  Time event_at_;
  int credit_ = 0;  // for polling through long gaps
};

}  // namespace keyspan::node
