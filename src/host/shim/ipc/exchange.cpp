#include "shim/ipc/exchange.h"

#include <ctime>

#include "shim/process/process.h"
#include "shim/runtime/agent.h"

namespace keyspan::shim {
namespace {

using programs::kWakeSignal;
using programs::Progress;

// For a wake signal that could not be sent, and for a signal that kills while the home is out of reach.
constexpr timespec kLongestSleep{1, 0};
constexpr timespec kNoWait{0, 0};

bool is_wake_signal(const siginfo_t& info) {
  return info.si_signo == kWakeSignal && info.si_code == SI_QUEUE &&
         info.si_value.sival_int == programs::kWakeValue;
}

}  // namespace

void Exchange::run() {
  do {
    submit();
    if (slot_.frame.result == programs::kRenewSlot)
      slot_.frame.result = renew_slot(seat_) ? programs::kResubmit : -ENOMEM;
  } while (slot_.frame.result == programs::kResubmit);
}

void Exchange::submit() {
  slot_.attention.store(signals_.handler_is_due() ? signal_bits(true) : 0, std::memory_order_relaxed);
  slot_.progress.store(Progress::Polling, std::memory_order_relaxed);
  slot_.submitted.fetch_add(1);
  ring();
  while (!poll_briefly()) {
    Progress polling = Progress::Polling;
    if (!slot_.progress.compare_exchange_strong(polling, Progress::Sleeping)) break;
    sleep();
    if (slot_.progress.load() != Progress::Polling) break;
  }
  slot_.progress.store(Progress::Polling, std::memory_order_relaxed);  // it has outlived the call
  signals_.act_by_default();
}

void Exchange::ring() {
  seat_.bell->mark(seat_.index);
  uint32_t sleep = seat_.bell->asleep.load();
  if (sleep == 0) return;
  if (!ring_doorbell()) return seat_.bell->unrung.store(1);
  // Only now, so that no one else relies on a thread that was stopped before it rang.
  seat_.bell->asleep.compare_exchange_strong(sleep, 0);
}

// Waking a thread costs more than a quick call does. True if the result has come.
bool Exchange::poll_briefly() {
  const auto allowed = [&] { return seat_.bell->polling.load(std::memory_order_relaxed) != 0; };
  if (!allowed() || !seat_.polls.take_chance()) return false;
  for (const int64_t end = monotonic_nanoseconds() + programs::kPollNanoseconds;
       monotonic_nanoseconds() < end; raw(SYS_sched_yield)) {
    if (slot_.progress.load(std::memory_order_acquire) != Progress::Polling) {
      seat_.polls.on_hit();
      return true;
    }
    if (!allowed()) return false;
  }
  seat_.polls.on_miss();
  return false;
}

// While it sleeps here the kernel treats the thread as if the wanted signals were unblocked, so it picks the
// same thread for a signal as it would in the real call.
void Exchange::sleep() {
  for (;;) {
    siginfo_t info{};
    const long taken = signals_.take(info, kLongestSleep, signal_bit(kWakeSignal));
    if (taken > 0 && is_wake_signal(info)) {
      if (slot_.progress.load() != Progress::Sleeping) return;
    } else if (taken > 0) {
      on_signal(info);
    } else if (taken == -EINTR && is_single_threaded()) {
      // A stop. Among several threads, it may only be that another took the signal that woke this one.
      ask_for_attention(programs::kDisturbed);
    } else if (taken == -EAGAIN) {
      signals_.act_by_default();
    }
    if (slot_.progress.load() == Progress::DoneWithoutSignal) return;
    if (slot_.closed.load() != 0) die("the agent dropped a call under way; see its log");
  }
}

void Exchange::on_signal(const siginfo_t& info) {
  signals_.accept(info, [this](bool has_handler) { ask_for_attention(signal_bits(has_handler)); });
}

// A call yields only once, or a stream of signals could keep it from ever taking anything.
uint32_t Exchange::signal_bits(bool has_handler) const {
  return programs::kSignalled | (has_handler && !signals_.has_yielded() ? programs::kHandlerDue : 0);
}

void Exchange::ask_for_attention(uint32_t why) {
  slot_.attention.fetch_or(why);
  ring();
}

bool Exchange::handler_is_due() {
  siginfo_t info{};
  while (!signals_.handler_is_due() && signals_.take(info, kNoWait) > 0) on_signal(info);
  signals_.act_by_default();
  return signals_.handler_is_due();
}

long tell_agent(const programs::Frame& frame) {
  SignalHold signals;
  Seat* seat = take_seat(Need::Optional);
  if (seat == nullptr) return -ENOMEM;
  seat->slot->frame = frame;
  Exchange(*seat, signals).run();
  return seat->slot->frame.result;
}

}  // namespace keyspan::shim
