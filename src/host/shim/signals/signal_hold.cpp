#include "shim/signals/signal_hold.h"

#include <ucontext.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

#include "abi/slot.h"
#include "shim/process/process.h"
#include "shim/runtime/questions.h"

// Calls a handler on the stack that ends at `top`, or on this one if that is 0.
extern "C" [[gnu::visibility("hidden")]] void keyspan_call_handler(int signal, siginfo_t* info, void* context,
                                                                   uintptr_t handler, uintptr_t top);
asm(R"(
  .pushsection .text
keyspan_call_handler:
  .cfi_startproc
  push %rbp
  .cfi_def_cfa_offset 16
  .cfi_offset %rbp, -16
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  and $-16, %r8
  cmovnz %r8, %rsp
  call *%rcx
  leave
  .cfi_def_cfa %rsp, 8
  ret
  .cfi_endproc
  .popsection
)");

namespace keyspan::shim {
namespace {

using programs::kWakeSignal;

constexpr SignalSet kStops = signal_bit(SIGTSTP) | signal_bit(SIGTTIN) | signal_bit(SIGTTOU);
constexpr SignalSet kForProcessorTime = signal_bit(SIGPROF) | signal_bit(SIGVTALRM) | signal_bit(SIGXCPU);
constexpr SignalSet kRealTime = ~SignalSet{0} << kWakeSignal;

}  // namespace

long SignalHold::take(siginfo_t& info, const timespec& timeout, SignalSet also) {
  const SignalSet wanted = prepare_to_take() | also;
  const long taken = raw(SYS_rt_sigtimedwait, &wanted, &info, &timeout, sizeof(wanted));
  blocked_.review();
  return taken;
}

// On Linux a lone thread uses no processor time while it sleeps, so these never end its sleep.
bool SignalHold::is_for_own_time(const siginfo_t& info) {
  if (info.si_code == SI_KERNEL)
    return (signal_bit(info.si_signo) & kForProcessorTime) != 0 && is_single_threaded();
  if (info.si_code != SI_TIMER || !is_single_threaded()) return false;
  const long process = ask_whose_time(info.si_timerid);
  return process == 0 || (process > 0 && process == raw(SYS_getpid));
}

// Left pending, it would hide another signal of its number, which must end the sleep. False if there is no
// room.
bool SignalHold::postpone(const siginfo_t& info) {
  const auto is_same = [&](const Tick& tick) {
    return tick.signal == info.si_signo && tick.code == info.si_code && tick.timer == info.si_timerid;
  };
  const std::span held(ticks_.data(), postponed_);
  if (const auto earlier = std::ranges::find_if(held, is_same); earlier != held.end()) {
    if (info.si_code == SI_TIMER) earlier->overruns += 1 + info.si_overrun;
    return true;
  }
  if (postponed_ == ticks_.size()) return false;
  ticks_[postponed_++] = {info.si_signo, info.si_code, info.si_timerid, info.si_overrun, info.si_value};
  return true;
}

// Leaves out what is being kept, and what would stop the program. That is unblocked, and left to the kernel:
// SIGCONT could not cancel one that had been taken.
SignalSet SignalHold::prepare_to_take() {
  const SignalSet stops = with_default_action(kStops & ~(program_mask_ | kept_));
  if ((stops_ & ~stops) != 0) change_mask(SIG_BLOCK, stops_ & ~stops);  // another thread has set a handler
  if ((stops & ~stops_) != 0) change_mask(SIG_UNBLOCK, stops);
  stops_ = stops;
  return ~(program_mask_ | kept_ | deferred_ | stops_);
}

void SignalHold::act(const siginfo_t& info, const SignalAction& action) {
  const SignalSet signal = signal_bit(info.si_signo);
  change_mask(SIG_BLOCK, signal);  // its action may be newer than the mask
  if (action.is_default()) {
    deferred_ |= signal;
    return put_back(info);
  }
  kept_ |= signal;
  if (info.si_signo == kWakeSignal) {
    setuid_ = info;
  } else if ((signal & kRealTime) != 0 && for_tracer_ != nullptr) {
    *for_tracer_ = info;
    kept_ |= kRealTime;
  } else if ((signal & kRealTime) != 0) {
    // Put back, it would queue behind later ones of its number.
    real_time_ = info;
    real_time_action_ = action;
    kept_ |= kRealTime;
  } else {
    put_back(info);
  }
}

void SignalHold::act_by_default() {
  if (deferred_ == 0) return;
  change_mask(SIG_UNBLOCK, deferred_);
  change_mask(SIG_BLOCK, std::exchange(deferred_, 0));
}

void SignalHold::yield_to_handlers() {
  has_yielded_ = true;
  hand_over();
  kept_ = deferred_ = stops_ = 0;
  real_time_action_ = {};
  std::destroy_at(&blocked_);
  std::construct_at(&blocked_);
}

[[gnu::noinline]] void SignalHold::put_back_ticks() {
  for (const Tick& tick : std::span(ticks_.data(), std::exchange(postponed_, 0))) {
    siginfo_t info{.si_signo = tick.signal, .si_code = tick.code};
    info.si_timerid = tick.timer;
    info.si_overrun = tick.overruns;
    info.si_value = tick.value;
    put_back(info);
  }
}

void SignalHold::hand_over() {
  if (postponed_ != 0) put_back_ticks();
  if ((kept_ & signal_bit(kWakeSignal)) != 0) put_back(setuid_);
  if (real_time_action_.has_handler()) run_handler();
}

// Does what the kernel would.
[[gnu::noinline]] void SignalHold::run_handler() {
  const int signal = real_time_.si_signo;
  const SignalAction& action = real_time_action_;
  const SignalSet before = blocked_.before();
  ucontext_t context{};
  getcontext(&context);
  std::memcpy(&context.uc_sigmask, &before, sizeof(before));
  raw(SYS_sigaltstack, nullptr, &context.uc_stack);
  const stack_t& other = context.uc_stack;
  const bool switches = (action.flags & SA_ONSTACK) != 0 && (other.ss_flags & (SS_DISABLE | SS_ONSTACK)) == 0;
  if (SignalAction reset = action; (action.flags & SA_RESETHAND) != 0) {
    reset.handler = 0;
    raw(SYS_rt_sigaction, signal, &reset, nullptr, sizeof(SignalSet));
  }
  change_mask(SIG_SETMASK,
              before | action.mask | ((action.flags & SA_NODEFER) != 0 ? 0 : signal_bit(signal)));
  keyspan_call_handler(signal, &real_time_, &context, action.handler,
                       switches ? reinterpret_cast<uintptr_t>(other.ss_sp) + other.ss_size : 0);
}

}  // namespace keyspan::shim
