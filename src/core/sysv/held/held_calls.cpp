#include "sysv/held/held_calls.h"

#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

HeldCall::Sort sort_of(const Request& request) {
  using enum HeldCall::Sort;
  if (std::holds_alternative<Operate>(request)) return Semop;
  if (std::holds_alternative<Send>(request) || std::holds_alternative<Receive>(request)) return Message;
  return needs_live_thread(request) ? Change : Inert;
}

}  // namespace

CallId HeldCalls::start(HeldThread& thread, const Subject& subject, Request request, Arrival arrival,
                        Time alarm) {
  KS_CHECK(!thread.call_);
  HeldCall& call = thread.call_.emplace();
  call.sort = sort_of(request);
  call.is_handled = arrival.is_handled;
  if (arrival.is_interrupted) note_interrupt(thread);
  // The call may have lain unread for long, and what it would take may be younger than its signal.
  if (call.interrupt && must_yield(thread)) {
    thread.call_.reset();
    thread.send_back(HeldThread::Retry::AfterHandlers, kNever);
    return 0;
  }
  const auto* receive = std::get_if<Receive>(&request);
  const std::optional queue =
      receive != nullptr && receive->into_segment ? std::optional(receive->id) : std::nullopt;
  call.id = caller_.call(subject, std::move(request), *this, alarm);
  calls_[call.id] = &thread;
  if (queue) into_segments_[call.id] = *queue;
  if (queue && fetches_buffers_) call.inbox = {.is_in_segment = true};
  if (call.interrupt) woken_.push_back(call.id);
  if (call.is_handled) interrupt(thread, Disturbance::Handler);
  return call.id;
}

HeldThread* HeldCalls::find(CallId call) const {
  const auto found = calls_.find(call);
  return found != calls_.end() ? found->second : nullptr;
}

void HeldCalls::dismiss(HeldThread& thread) {
  thread.unclaimed_.reset();
  if (thread.call_) caller_.withdraw(forget(thread).id);
}

// Whoever awaits the call goes on when the result is dropped.
HeldCall HeldCalls::forget(HeldThread& thread) {
  HeldCall call = *std::exchange(thread.call_, std::nullopt);
  calls_.erase(call.id);
  if (call.phase() == Phase::Parked) parked_.erase(call.id);
  return call;
}

void HeldCalls::on_deadline(CallId id, Time deadline) {
  if (HeldThread* thread = find(id)) thread->call_->deadline = deadline;
}

void HeldCalls::on_result(CallId id, Result result) {
  std::shared_ptr<void> transit = begin_transit(id, result);
  HeldThread* thread = find(id);
  if (thread == nullptr) return;
  HeldCall call = forget(*thread);
  if (result.value == -EINTR && call.inbox && call.inbox->has_lost_page) result.value = -EFAULT;
  if (result.value == -EINTR) return end_without_effect(*thread, call, !result.restarts);
  if (call.is_held())
    return thread->answer(std::move(result),
                          {std::move(transit), call.inbox ? std::move(call.inbox->keep) : nullptr});
  thread->unclaimed_ = {call.parking.digest, std::move(result), std::move(transit)};
  thread->on_end_while_parked();
}

void HeldCalls::end_without_effect(HeldThread& thread, const HeldCall& call, bool has_slept) {
  using enum HeldThread::Retry;
  const auto fail = [&] { thread.answer({-EINTR}, {}); };
  const bool was_woken = call.is_ending() && has_slept;
  // Without a handler, semop fails but the message calls start again.
  const bool fails = was_woken && call.sort == Sort::Semop && call.cause != Disturbance::Handler &&
                     call.cause != Disturbance::Trap && call.cause != Disturbance::Death;
  if (!call.is_held()) {
    if (fails) thread.unclaimed_ = {call.parking.digest, {-EINTR}};
    return thread.on_end_while_parked();
  }
  // A sleep that the home vouches for may have been seen, so the handler cannot count as having come before
  // it.
  if (call.yields) return has_slept && !call.is_excused() ? fail() : thread.send_back(AfterHandlers, kNever);
  if (!was_woken) return thread.send_back(AtOnce, kNever);
  // While the signal is pending, whoever runs its handler gets EINTR, as on Linux. But another thread may
  // have taken it only because the chosen one was held. It still ends this sleep, unless it may have ended
  // another.
  const bool was_robbed = call.is_chosen && call.interrupt && !thread.has_handler_due() &&
                          call.interrupt->sleeps_broken == thread.sleeps_broken_;
  ++thread.sleeps_broken_;
  // A thaw wakes all threads, and then only the first is known to have been woken by the signal too.
  const bool was_signalled = call.cause == Disturbance::Handler && (!call.is_excused() || thread.is_first_);
  if (call.is_handled || fails || (was_signalled && (call.sort == Sort::Semop || was_robbed))) return fail();
  thread.send_back(UnlessHandled, call.deadline);
}

}  // namespace keyspan::sysv
