// A sleeper that Linux would not have woken keeps its place. But it needs a new ioctl, for the sake of a new
// interrupt. Until that comes its call is *parked*. The thread is not held meanwhile, so an offer waits until
// it is back, or is seen to have gone elsewhere. See journal/bugs/parked-sleeper-loses-place.md.

#include "base/planted_bug.h"
#include "base/probe.h"
#include "sysv/held/held_calls.h"

namespace keyspan::sysv {
namespace {

constexpr Duration kUsualParking = 1s;
constexpr Duration kLongestParking = 10s;    // a debugger may keep the thread for ever
constexpr Duration kLongestWayBack = 200ms;  // in processor time

}  // namespace

// No result may be on its way when the thread is let go, since it could be seen to stop or die before that.
void HeldCalls::begin_parking(HeldThread& thread) {
  HeldCall& call = *thread.call_;
  if (call.phase() != Phase::Held || is_node_frozen()) return;
  call.move_to(Phase::CatchingUp);
  if (KS_PLANTED_BUG("hasty-parking")) return park(thread);
  caller_.catch_up(call.id, [this, alive = std::weak_ptr(alive_), id = call.id] {
    if (HeldThread* waiting = alive.expired() ? nullptr : find(id)) park(*waiting);
  });
}

void HeldCalls::park(HeldThread& thread) {
  HeldCall& call = *thread.call_;
  if (call.is_ending()) return;
  if (is_node_frozen()) return call.move_to(Phase::Held);
  if (const Disturbance why = disturbance_of(thread); why != Disturbance::Ignored)
    return interrupt(thread, why);
  KS_PROBE("sysv: a call is parked");
  call.move_to(Phase::Parked);
  parked_.insert(call.id);
  call.interrupt.reset();
  thread.freeze_felt_ = freeze_changes_;
  if (!KS_PLANTED_BUG("unknown-parking")) caller_.set_parked(call.id, true);
  call.parking = {thread.park(call.deadline), clock_.now()};
}

bool HeldCalls::comes_back(HeldThread& thread, size_t digest) {
  if (const std::optional<HeldCall>& call = thread.call_) {
    if (!call->is_held() && call->parking.digest == digest) return true;
    caller_.withdraw(call->id);
  } else if (thread.unclaimed_) {
    if (thread.unclaimed_->digest == digest) return true;
    if (thread.unclaimed_->result.value < 0) thread.unclaimed_.reset();
  }
  return false;
}

void HeldCalls::rejoin(HeldThread& thread, Arrival arrival) {
  if (!thread.call_) {
    KS_PROBE("sysv: a thread comes back for its result");
    HeldThread::Unclaimed kept = *std::exchange(thread.unclaimed_, std::nullopt);
    return thread.answer(std::move(kept.result), {std::move(kept.transit), nullptr});
  }
  HeldCall& call = *thread.call_;
  call.move_to(call.is_ending() ? Phase::Interrupted : Phase::Held);
  parked_.erase(call.id);
  call.is_handled = arrival.is_handled;
  if (arrival.is_interrupted) on_interrupt(thread);
  if (call.is_handled) {
    KS_PROBE("sysv: a handler has run while a call was parked");
    if (!call.is_ending()) call.move_to(Phase::Interrupted);
    call.cause = Disturbance::Handler;
    return caller_.withdraw(call.id);
  }
  if (!call.awaited.empty() && !call.is_ending()) {
    const Disturbance why = thread.disturbance();
    halts(why) ? interrupt(thread, why) : call.awaited.clear();
  }
  caller_.set_parked(call.id, false);
}

void HeldCalls::review_parked() {
  for (const CallId id : decltype(parked_)(parked_)) review_parked(id);
}

void HeldCalls::review_parked(CallId id) {
  if (!parked_.contains(id) || KS_PLANTED_BUG("endless-parking")) return;
  HeldThread& thread = *calls_.at(id);
  Disturbance why = thread.disturbance();
  if (!halts(why)) why = thread.is_stopped() ? Disturbance::Stop : Disturbance::Trap;
  if (why == Disturbance::Trap && !has_strayed(thread)) return;
  KS_PROBE("sysv: a parked call is deserted");
  thread.call_->move_to(Phase::Deserted);
  thread.call_->cause = why;
  parked_.erase(id);
  caller_.withdraw(id);
}

// As after a handler's jump. Time alone does not show it, since the thread may be waiting for a core or for
// its tracer.
bool HeldCalls::has_strayed(HeldThread& thread) {
  HeldCall::Parking& parking = thread.call_->parking;
  if (is_node_frozen()) return false;
  const Duration used = thread.processor_time();
  if (!parking.processor_time) parking.processor_time = used;
  const Duration away = clock_.now() - std::max(parking.since, frozen_until_);
  if (away < kUsualParking) return false;
  const bool is_elsewhere = away >= kLongestParking || used - *parking.processor_time >= kLongestWayBack ||
                            thread.sleeps_by_itself();
  return is_elsewhere && !thread.has_new_ioctl() && !is_node_frozen();
}

}  // namespace keyspan::sysv
