// A call of several steps, such as shmat, blocks only signals that have a handler, and another thread may set
// one meanwhile. So a handler that is set among threads gets a guard, which holds its signal back until the
// call is over. The program sees only its own handlers.

#include <ucontext.h>

#include <array>
#include <atomic>
#include <utility>

#include "shim/process/process.h"
#include "shim/runtime/next.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using Handler = uintptr_t;  // or SIG_DFL and its kin
using Setter = Handler(int, Handler);
using ActionSetter = int(int, const struct sigaction*, struct sigaction*);

KS_NEXT(sigaction, ActionSetter)
KS_NEXT(__sigaction, ActionSetter)
KS_NEXT(signal, Setter)
KS_NEXT(bsd_signal, Setter)
KS_NEXT(sysv_signal, Setter)
KS_NEXT(__sysv_signal, Setter)
KS_NEXT(sigset, Setter)

// A guard stands for one handler for good, so one that libc has saved and puts back is still right.
constexpr size_t kGuards = 64;
constinit std::array<std::atomic<Handler>, kGuards> guarded{};

// These cannot be put off.
constexpr SignalSet kFaults = signal_bit(SIGILL) | signal_bit(SIGTRAP) | signal_bit(SIGABRT) |
                              signal_bit(SIGBUS) | signal_bit(SIGFPE) | signal_bit(SIGSEGV) |
                              signal_bit(SIGSYS);

// Leaves the signal pending, as if the call had blocked it.
[[gnu::noinline]] void put_off(int signal, const siginfo_t* info, SignalSet& calls_mask, Handler guard) {
  change_mask(SIG_BLOCK, signal_bit(signal));
  calls_mask |= signal_bit(signal);
  SignalAction action = SignalAction::of(signal);
  if (action.is_default() && (action.flags & SA_RESETHAND) != 0) {
    action.handler = guard;
    raw(SYS_rt_sigaction, signal, &action, nullptr, sizeof(SignalSet));
  }
  if ((action.flags & SA_SIGINFO) != 0 && info->si_signo == signal) return put_back(*info);
  raw(SYS_tkill, raw(SYS_gettid), signal);
}

// The kernel passes a context to every handler, but fills in `info` only for SA_SIGINFO. A program that has
// learnt of a guard from the kernel may call it with anything.
template <size_t Index>
void guard(int signal, siginfo_t* info, ucontext_t* context) {
  const auto frame = reinterpret_cast<uintptr_t>(__builtin_dwarf_cfa());
  if (reinterpret_cast<uintptr_t>(context) == frame) {
    SignalSet& mask = context->uc_sigmask.__val[0];
    if (is_left_open(signal, mask))
      return put_off(signal, info, mask, reinterpret_cast<Handler>(&guard<Index>));
  }
  reinterpret_cast<decltype(&guard<Index>)>(guarded[Index].load())(signal, info, context);
}

constexpr auto kAllGuards = []<size_t... Index>(std::index_sequence<Index...>) {
  return std::array{&guard<Index>...};
}(std::make_index_sequence<kGuards>());

Handler guard_at(size_t index) { return reinterpret_cast<Handler>(kAllGuards[index]); }

Handler with_guard(int signal, Handler handler) {
  const bool is_function =
      handler > reinterpret_cast<Handler>(SIG_HOLD) && handler != reinterpret_cast<Handler>(SIG_ERR);
  if (!is_function || signal < 1 || signal >= NSIG || (signal_bit(signal) & kFaults) != 0 ||
      !may_have_threads())
    return handler;
  for (size_t index = 0; index < kGuards; ++index) {
    Handler held = 0;
    if (guarded[index].compare_exchange_strong(held, handler) || held == handler) return guard_at(index);
  }
  return handler;
}

Handler without_guard(Handler handler) {
  for (size_t index = 0; index < kGuards && guarded[index] != 0; ++index) {
    if (handler == guard_at(index)) return guarded[index];
  }
  return handler;
}

Handler set_with(Next<Setter>& setter, int signal, Handler handler) {
  return without_guard(setter.get()(signal, with_guard(signal, handler)));
}

int set_with(Next<ActionSetter>& setter, int signal, const struct sigaction* action, struct sigaction* old) {
  struct sigaction copy{};
  if (action != nullptr) {
    copy = *action;
    copy.sa_handler =
        reinterpret_cast<sighandler_t>(with_guard(signal, reinterpret_cast<Handler>(copy.sa_handler)));
  }
  const int result = setter.get()(signal, action != nullptr ? &copy : nullptr, old);
  if (result == 0 && old != nullptr)
    old->sa_handler =
        reinterpret_cast<sighandler_t>(without_guard(reinterpret_cast<Handler>(old->sa_handler)));
  return result;
}

}  // namespace

// Each goes on to its own namesake, since a library may build one from another.

KS_REPLACE(int, sigaction, int signal, const struct sigaction* action, struct sigaction* old) {
  return set_with(next_sigaction, signal, action, old);
}

KS_REPLACE(int, __sigaction, int signal, const struct sigaction* action, struct sigaction* old) {
  return set_with(next___sigaction, signal, action, old);
}

#define KS_SETTER(name)                                                      \
  KS_REPLACE_FOR_LIBC(Handler, name, "2.2.5", int signal, Handler handler) { \
    return set_with(next_##name, signal, handler);                           \
  }

KS_SETTER(signal)
KS_SETTER(bsd_signal)
KS_SETTER(sysv_signal)
KS_SETTER(__sysv_signal)
KS_SETTER(sigset)

}  // namespace keyspan::shim
