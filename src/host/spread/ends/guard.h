#pragma once

#include <sys/signalfd.h>

#include <csignal>

#include "base/time.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {

// While it lasts, the signal interrupts calls. Unless it was our own alarm, or SIGCONT, it is pending again
// afterwards. The caller must have every signal blocked.
class Interruption {
 public:
  explicit Interruption(int signal);
  Interruption(const Interruption&) = delete;
  ~Interruption();

 private:
  int signal_;
};

// Lets a stand-in begin no stale call: none after a stop, since its worker may have been ended meanwhile, and
// none once the worker's node may have been expelled. A look would not do, since the stand-in can stall just
// after it. So the handlers of SIGCONT and of a timer cancel a call whose instruction has yet to run.
class Guard {
 public:
  // Also ends a call that still sleeps at the deadline.
  explicit Guard(Time deadline);
  Guard(const Guard&) = delete;
  ~Guard();

  // As shim::raw, or kAskAgain.
  template <class... Arguments>
  long call(long number, Arguments... arguments) const {
    return call_words(number, {(long)arguments...});
  }

  // A SIGCONT that has come under a guard. To send it again would discard a stop that followed it.
  static bool take_continue(signalfd_siginfo& info);

 private:
  static long call_words(long number, const long (&words)[6]);

  Interruption alarm_{SIGALRM};
  Interruption resumption_{SIGCONT};
  int timer_ = -1;
};

}  // namespace keyspan::spread
