#include "shim/signal_hold.h"

#include <ucontext.h>

#include <cstring>
#include <utility>

#include "programs/slot.h"

namespace keyspan::shim {
namespace {

using programs::kWakeSignal;

constexpr uintptr_t kDefault = 0;  // SIG_DFL
constexpr uintptr_t kIgnore = 1;   // SIG_IGN
constexpr SignalSet kRealTime = ~SignalSet{0} << kWakeSignal;

void put_back(const siginfo_t& info) {
  raw(SYS_rt_tgsigqueueinfo, raw(SYS_getpid), raw(SYS_gettid), info.si_signo, &info);
}

void change_mask(int how, SignalSet set) { raw(SYS_rt_sigprocmask, how, &set, nullptr, sizeof(set)); }

}  // namespace

SignalHold::Action SignalHold::action_of(int signal) {
  Action action;
  raw(SYS_rt_sigaction, signal, nullptr, &action, sizeof(SignalSet));
  return action;
}

bool SignalHold::is_ignored(int signal, const Action& action) {
  const bool harmless = signal == SIGCHLD || signal == SIGCONT || signal == SIGURG || signal == SIGWINCH;
  return action.handler == kIgnore || (action.handler == kDefault && harmless);
}

void SignalHold::act(const siginfo_t& info, const Action& action) {
  const SignalSet signal = signal_bit(info.si_signo);
  if (action.handler == kDefault) {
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
  if (real_time_action_.handler != kDefault) run_handler();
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
