#pragma once

// The kernel would reset a one-shot action before its guard had passed the latch, and a repeat would then
// kill the waiting process. So the kernel is not given SA_RESETHAND, and the guard resets the action
// afterwards.

#include <ucontext.h>

#include <csignal>
#include <cstdint>

namespace keyspan::shim {

// One delivery to a one-shot guard. Make it before the latch.
class Shot {
 public:
  explicit Shot(int signal);

  // After the latch. True if the handler is to run. If not, the signal has merged with one that came while it
  // waited, or will take its default action.
  bool fire(uintptr_t guard, const siginfo_t* info, const ucontext_t* context) const;

 private:
  int signal_;
  uint32_t before_;
};

// For a handler that is about to start, late. A repeat that stayed pending would kill the process once the
// action was the default again, even if the handler stopped the timer.
void absorb_pending_repeat(const siginfo_t& first);

// The same for a one-shot handler. It also lets its timer's ticks merge with it, until the next is not near.
// `settle` merges the repeats that other threads have taken.
void absorb_repeats(const siginfo_t& first, void (*settle)() = [] {});

// Under a program's own filter a guard makes no call to reset its action, which then only counts as reset.
bool is_spent(int signal);

// Call before a signal gets a one-shot guard.
void reload(int signal);

}  // namespace keyspan::shim
