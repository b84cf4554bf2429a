#include "shim/signal_hold.h"

#include <ucontext.h>

#include <cstring>
#include <utility>

#include "programs/slot.h"

namespace keyspan::shim {
namespace {

using programs::kWakeSignal;

constexpr SignalSet kStops = signal_bit(SIGTSTP) | signal_bit(SIGTTIN) | signal_bit(SIGTTOU);
constexpr SignalSet kRealTime = ~SignalSet{0} << kWakeSignal;

void put_back(const siginfo_t& info) {
  raw(SYS_rt_tgsigqueueinfo, raw(SYS_getpid), raw(SYS_gettid), info.si_signo, &info);
}

}  // namespace

SignalSet SignalHold::prepare_to_take() {
  const SignalSet stops = with_default_action(kStops & ~(program_mask_ | kept_));
  if ((stops_ & ~stops) != 0) change_mask(SIG_BLOCK, stops_ & ~stops);  // another thread has set a handler
  if ((stops & ~stops_) != 0) change_mask(SIG_UNBLOCK, stops);
  stops_ = stops;
  return ~(program_mask_ | kept_ | deferred_ | stops_);
}

void SignalHold::act(const siginfo_t& info, const SignalAction& action) {
  const SignalSet signal = signal_bit(info.si_signo);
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
  } else if ((signal & kRealTime) != 0 && (action.flags & (SA_ONSTACK | SA_RESETHAND)) == 0) {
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

SignalHold::~SignalHold() {
  if ((kept_ & signal_bit(kWakeSignal)) != 0) put_back(setuid_);
  if (real_time_action_.has_handler()) run_handler();
}

// Does what the kernel would, except that later signals of its number wait for the handler despite
// SA_NODEFER.
[[gnu::noinline]] void SignalHold::run_handler() {
  const SignalSet before = blocked_.before();
  ucontext_t context{};
  getcontext(&context);
  std::memcpy(&context.uc_sigmask, &before, sizeof(before));
  change_mask(SIG_SETMASK, before | real_time_action_.mask | signal_bit(real_time_.si_signo));
  using Handler = void(int, siginfo_t*, void*);
  reinterpret_cast<Handler*>(real_time_action_.handler)(real_time_.si_signo, &real_time_, &context);
}

}  // namespace keyspan::shim
