#pragma once

// Handlers get a guard, which the program does not see. It tells a call that a handler has interrupted it,
// and puts off late timers. And a call of several steps, such as shmat, blocks only signals that have a
// handler. If another thread sets one meanwhile, its guard holds the signal back until the call is over.
// Last, it passes its latch.

#include <sys/ucontext.h>

#include <cstdint>

namespace keyspan::shim {

using Handler = uintptr_t;  // or SIG_DFL and its kin

// 0 in the resident shim, which has no libc to stand before.
Handler first_guard();

bool is_guard(Handler address);

// Of signals that are due together, each interrupts the guard of the one before, at its first instruction.
// This is what the first has interrupted.
const ucontext_t& beneath_unstarted_guards(const ucontext_t& context);

// Such a guard resets its action itself; see one_shots.h.
bool is_one_shot_guard(Handler address);

// What to give the kernel. It is `handler` itself if that is no function.
Handler with_guard(int signal, Handler handler, bool is_one_shot);

// Tells what a signal's guard stood for when this was made.
class Unguarder {
 public:
  explicit Unguarder(int signal);
  Handler operator()(Handler found) const;

 private:
  Handler extra_ = 0;
  bool is_spent_ = false;
};

}  // namespace keyspan::shim
