// Handlers get a guard, which the program does not see. It tells a call that a handler has interrupted it,
// and puts off late timers. And a call of several steps, such as shmat, blocks only signals that have a
// handler. If another thread sets one meanwhile, its guard holds the signal back until the call is over.

#include <ucontext.h>

#include <array>
#include <atomic>
#include <utility>

#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_code.h"
#include "shim/signals/due_signals.h"
#include "shim/signals/late_timers.h"
#include "shim/signals/signals_blocked.h"
#include "x86/lookahead/guard_mark.h"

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
constexpr size_t kGuardSize = 32;
[[gnu::used]] constinit std::array<std::atomic<Handler>, kGuards> guarded asm("keyspan_guarded"){};

extern "C" [[gnu::visibility("hidden")]] void keyspan_guards();

Handler guard_at(size_t index) { return reinterpret_cast<Handler>(&keyspan_guards) + index * kGuardSize; }

bool is_guard(Handler address) {
  return address >= guard_at(0) && address < guard_at(kGuards) && address % kGuardSize == 0;
}

// A guard must know where its signal comes from, so its action has SA_SIGINFO. For these, the program did not
// ask for that, and is not shown it.
constinit std::atomic<SignalSet> with_added_info = 0;

// These cannot be put off.
constexpr SignalSet kFaults = signal_bit(SIGILL) | signal_bit(SIGTRAP) | signal_bit(SIGABRT) |
                              signal_bit(SIGBUS) | signal_bit(SIGFPE) | signal_bit(SIGSEGV) |
                              signal_bit(SIGSYS);

// Fortran gives these its handler for faults, and proofs know that one by its address.
constexpr SignalSet kCrashes = signal_bit(SIGQUIT) | signal_bit(SIGXCPU) | signal_bit(SIGXFSZ);

// For a signal that is to come again.
void undo_reset(int signal, Handler guard) {
  SignalAction action = SignalAction::of(signal);
  if (!action.is_default() || (action.flags & SA_RESETHAND) == 0) return;
  action.handler = guard;
  raw(SYS_rt_sigaction, signal, &action, nullptr, sizeof(SignalSet));
}

bool is_filled_in(int signal, const siginfo_t& info) {
  return (SignalAction::of(signal).flags & SA_SIGINFO) != 0 && info.si_signo == signal;
}

// Of signals that are due together, each interrupts the guard of the one before, at its first instruction.
bool has_just_taken_effect(const ucontext_t& context) {
  const greg_t* saved = context.uc_mcontext.gregs;
  while (is_guard(saved[REG_RIP]) && saved[REG_RDX] == saved[REG_RSP] + greg_t{sizeof(Handler)})
    saved = reinterpret_cast<const ucontext_t*>(saved[REG_RDX])->uc_mcontext.gregs;
  return programs::has_just_taken_effect(saved[REG_RIP], saved[REG_R10], saved[REG_RAX]);
}

// True if the handler must not run now. It takes no stack from one that does.
[[gnu::noinline]] bool put_off(int signal, const siginfo_t* info, ucontext_t& context, Handler guard) {
  if (SignalSet& mask = context.uc_sigmask.__val[0]; is_left_open(signal, mask)) {
    change_mask(SIG_BLOCK, signal_bit(signal));
    mask |= signal_bit(signal);
    undo_reset(signal, guard);
    is_filled_in(signal, *info) ? put_back(*info) : void(raw(SYS_tkill, raw(SYS_gettid), signal));
    return true;
  }
  Seat* seat = touches_own_code(context.uc_mcontext.gregs[REG_RIP], 1) && !may_have_own_filter() ? own_seat()
                                                                                                 : nullptr;
  if (seat == nullptr) return false;
  if (has_just_taken_effect(context) && is_filled_in(signal, *info) && can_put_off_timer(*info)) {
    // The timer may fire again before this guard returns, and must then find the thread where it is now.
    block(signal_bit(signal));
    undo_reset(signal, guard);
    put_off_timer(*seat, *info);
    return true;
  }
  if ((signal_bit(signal) & kForProcessorTime) == 0) ++seat->handlers_run;
  return false;
}

// The kernel passes a context to every handler, but fills in `info` only for SA_SIGINFO. A program that has
// learnt of a guard from the kernel may call it with anything.
extern "C" [[gnu::used]] void keyspan_guard(int signal, siginfo_t* info, ucontext_t* context,
                                            void (*handler)(int, siginfo_t*, ucontext_t*), Handler guard) {
  if (context != __builtin_dwarf_cfa() || !put_off(signal, info, *context, guard))
    handler(signal, info, context);
}

// Each guard adds its handler and its own address to the arguments.
static_assert(kGuards == 64 && kGuardSize == 32 && x86::ahead::kGuardMark == 0x4B53'4752);
asm(R"(
  .pushsection .text.keyspan_guards, "ax"
  .balign 32
keyspan_guards:
  .cfi_startproc
  .set .Lplace, 0
  .rept 64
1:nopl 0x4B534752(%rax)
  mov keyspan_guarded + .Lplace(%rip), %rcx
  lea 1b(%rip), %r8
  jmp keyspan_guard
  .balign 32
  .set .Lplace, .Lplace + 8
  .endr
  .cfi_endproc
  .popsection
)");

Handler with_guard(int signal, Handler handler) {
  const bool is_function =
      handler > reinterpret_cast<Handler>(SIG_HOLD) && handler != reinterpret_cast<Handler>(SIG_ERR);
  if (!is_function || signal < 1 || signal >= NSIG || (signal_bit(signal) & kFaults) != 0 ||
      ((signal_bit(signal) & kCrashes) != 0 && !may_have_threads()))
    return handler;
  for (size_t index = 0; index < kGuards; ++index) {
    Handler held = 0;
    if (guarded[index].compare_exchange_strong(held, handler) || held == handler) return guard_at(index);
  }
  return handler;
}

Handler without_guard(Handler handler) {
  return is_guard(handler) ? guarded[(handler - guard_at(0)) / kGuardSize].load() : handler;
}

// For a guard whose flags libc has chosen. An action that takes its place meanwhile is put back.
void add_info(int signal, Handler guard) {
  SignalAction action = SignalAction::of(signal), replaced;
  if (action.handler != guard || (action.flags & SA_SIGINFO) != 0) return;
  with_added_info |= signal_bit(signal);
  action.flags |= SA_SIGINFO;
  if (raw(SYS_rt_sigaction, signal, &action, &replaced, sizeof(SignalSet)) == 0 && replaced.handler != guard)
    raw(SYS_rt_sigaction, signal, &replaced, nullptr, sizeof(SignalSet));
}

Handler set_with(Next<Setter>& setter, int signal, Handler handler) {
  const Handler given = with_guard(signal, handler), old = setter.get()(signal, given);
  if (given != handler) add_info(signal, given);
  return without_guard(old);
}

int set_with(Next<ActionSetter>& setter, int signal, const struct sigaction* action, struct sigaction* old) {
  const SignalSet had_added_info = with_added_info;
  struct sigaction copy{};
  if (action != nullptr) {
    copy = *action;
    const Handler handler = reinterpret_cast<Handler>(copy.sa_handler), given = with_guard(signal, handler);
    copy.sa_handler = reinterpret_cast<sighandler_t>(given);
    if (given != handler) {
      (copy.sa_flags & SA_SIGINFO) == 0 ? with_added_info |= signal_bit(signal)
                                        : with_added_info &= ~signal_bit(signal);
      copy.sa_flags |= SA_SIGINFO;
    }
  }
  const int result = setter.get()(signal, action != nullptr ? &copy : nullptr, old);
  if (result != 0 || old == nullptr) return result;
  const auto found = reinterpret_cast<Handler>(old->sa_handler);
  const bool was_reset = old->sa_handler == SIG_DFL && (old->sa_flags & SA_RESETHAND) != 0;
  if ((is_guard(found) || was_reset) && (had_added_info & signal_bit(signal)) != 0)
    old->sa_flags &= ~SA_SIGINFO;
  old->sa_handler = reinterpret_cast<sighandler_t>(without_guard(found));
  return 0;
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
