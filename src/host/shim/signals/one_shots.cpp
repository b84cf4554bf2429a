#include "shim/signals/one_shots.h"

#include <array>
#include <atomic>
#include <utility>

#include "abi/signal_repeats.h"
#include "shim/memory/segment_door.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/next.h"
#include "shim/signals/latches.h"
#include "shim/signals/late_timers.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// A sanitizer replaces only the first, and then puts its handler before the guard.
KS_NEXT(sigaction, int(int, const struct sigaction*, struct sigaction*))
KS_NEXT(__sigaction, int(int, const struct sigaction*, struct sigaction*))

// Each grows as its signal's handler starts, and is odd while the action is spent.
constinit std::array<std::atomic<uint32_t>, NSIG> shots{};

// False if it had been reset already. An action that takes its place meanwhile is put back.
bool reset(int signal, uintptr_t guard) {
  struct sigaction action{}, replaced{};
  const auto set = (SignalAction::of(signal).handler == guard ? next___sigaction : next_sigaction).get();
  set(signal, nullptr, &action);
  const sighandler_t found = std::exchange(action.sa_handler, SIG_DFL);
  if (reinterpret_cast<uintptr_t>(found) != guard) return found != SIG_DFL;
  action.sa_flags |= SA_RESETHAND;
  set(signal, &action, &replaced);
  if (replaced.sa_handler != found) set(signal, &replaced, nullptr);
  return true;
}

// A handler's first write would wait for the pager to list the attachments, and could meet the next tick. So
// the guard waits for that instead. Among threads it waits for the first page as at a latch. Otherwise it
// blocks the ticks, which would otherwise pile up on the stack.
void fetch_listing(const siginfo_t& tick, const ucontext_t& context) {
  if (!is_from_repeating_timer(tick)) return;
  if (may_have_threads() && programs::waits_unblocked(tick)) await_listing_unblocked(tick, context);
  const SignalSet before = block(signal_bit(tick.si_signo));
  has_segments();  // even if another thread has begun to read it
  change_mask(SIG_SETMASK, before);
}

// The kernel would give a blocked signal to another thread, but not while this one waits for it.
[[gnu::noinline]] void absorb_repeat(const siginfo_t& first, timespec patience) {
  const SignalSet own = signal_bit(first.si_signo);
  siginfo_t repeat{};
  if (marked(SYS_rt_sigtimedwait, &own, &repeat, &patience, sizeof(own)) > 0 &&
      !programs::would_merge(first, repeat))
    put_back(repeat);
}

}  // namespace

Shot::Shot(int signal) : signal_(signal), before_(shots[signal]) {}

bool Shot::fire(uintptr_t guard, const siginfo_t* info, const ucontext_t* context) const {
  const bool makes_calls = !may_have_own_filter();
  const bool may_merge = info != nullptr && programs::can_merge(*info) && !programs::is_for_one_thread(*info);
  if (before_ % 2 == 0) {
    if (makes_calls && info != nullptr && is_guarded()) {
      fetch_listing(*info, *context);
      absorb_repeats(*info);
    }
    if (uint32_t seen = before_; !shots[signal_].compare_exchange_strong(seen, seen + (makes_calls ? 2 : 1)))
      return !may_merge;
    if (!makes_calls || reset(signal_, guard)) return true;
    if (may_merge) return false;  // the kernel took this signal before another thread's handler started
  }
  if (SignalAction().ignores(signal_)) return false;
  reset(signal_, guard);
  info != nullptr ? put_back(*info) : void(raw(SYS_tkill, raw(SYS_gettid), signal_));
  return false;
}

void absorb_pending_repeat(const siginfo_t& first) { absorb_repeat(first, {}); }

// Each step may sleep, and wake late on a busy machine, so the last one is a look at the clock. A very quick
// timer leaves no calm that is long enough.
void absorb_repeats(const siginfo_t& first, void (*settle)()) {
  constexpr int kTries = 8;
  if (!programs::can_merge(first)) return;
  for (int tries = 0; tries < kTries; ++tries) {
    const Calm calm = programs::is_from_timer(first) ? find_calm(programs::timer_of(first)) : Calm{};
    absorb_repeat(first, calm.near_tick);
    settle();
    if (calm.lasts()) return;
  }
}

bool is_spent(int signal) { return shots[signal] % 2 != 0; }

void reload(int signal) {
  if (uint32_t seen = shots[signal]; seen % 2 != 0) shots[signal].compare_exchange_strong(seen, seen + 1);
}

}  // namespace keyspan::shim
