// What becomes of a call whose thread is woken as by a signal. The interrupt follows the call home, and ends
// it only if it sleeps there. See journal/decisions/held-calls.md.

#include "base/slice.h"
#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

// After a longer time the agent has stalled, and an interrupt may have lain unread since then.
constexpr Duration kLongestSweepGap = 300ms;

// The usual signals come from a kill, which waits for the call and must not take back an earlier post.
bool may_die_of_timer(pid_t host_tid) {
  const uint64_t fatal = proc::due_signals(host_tid).fatal;
  for (int signal = 1; signal < NSIG; ++signal) {
    if ((fatal >> (signal - 1) & 1) != 0 && !usually_halts(signal)) return true;
  }
  return false;
}

// As the agent numbers it, or 0. The neighbour is any process of the node.
pid_t host_group_of(int32_t target, const Process& neighbour, const Thread* sender) {
  if (target != 0) return find_host_group(neighbour.host_pid, -target);
  return sender != nullptr ? getpgid(sender->process.host_pid) : 0;
}

}  // namespace

void Dispatcher::on_interrupt(pid_t host_tid) {
  Thread* thread = thread_table_.find_by_host_tid(host_tid);
  if (thread != nullptr && thread->call && thread->call->ioctl) return note_interrupt(*thread);
  for (Ioctl& ioctl : arrivals_) ioctl.interrupted |= ioctl.thread == host_tid;
}

void Dispatcher::note_interrupt(Thread& thread) {
  if (!thread.call->woken) thread.call->sleeps_broken = thread.process.sleeps_broken;
  if (!std::exchange(thread.call->woken, true))
    thread.call->woken_at = std::min(clock_.now(), swept_at_ + kLongestSweepGap);
  thread.call->excused = is_node_frozen() || (thread.may_feel_freeze && clock_.now() < frozen_until_);
  woken_.push_back(thread.host_tid);
}

void Dispatcher::set_frozen(bool frozen) {
  frozen_until_ = frozen ? kNever : clock_.now() + kThawTime;
  for (const auto& [key, thread] : thread_table_.threads()) thread->may_feel_freeze = true;
  for (const auto& [id, thread] : calls_) {
    if (thread->call->woken) note_interrupt(*thread);
  }
}

// A thread that the freezer has woken cannot show state S until it has been through the freeze.
void Dispatcher::review_thawed(Thread& thread) {
  if (!thread.may_feel_freeze || clock_.now() >= frozen_until_ || is_node_frozen()) return;
  if (proc::sleeps_by_itself(node_proc_, thread.subject.tid)) thread.may_feel_freeze = false;
}

// The node's own freeze, which may begin or end during the look, counts as Ignored.
Disturbance Dispatcher::disturbance_of(const Thread& thread) const {
  const bool was_frozen = is_node_frozen();
  const Disturbance found = find_disturbance(thread.host_tid);
  const bool by_node = found == Disturbance::Freeze ? was_frozen || is_node_frozen()
                                                    : found >= Disturbance::Trap && thread.call->excused;
  return by_node ? Disturbance::Ignored : found;
}

void Dispatcher::review_woken() {
  if (woken_.empty()) return;
  const Slice slice(clock_);
  for (size_t left = woken_.size(); left > 0; --left) {
    Thread* thread = thread_table_.find_by_host_tid(woken_.front());
    woken_.pop_front();
    if (thread != nullptr) review(*thread);
    if (slice.is_over()) return;
  }
}

// The sweep repeats this, since no later signal sends an interrupt.
void Dispatcher::review(Thread& thread) {
  if (!thread.call) return;
  const Thread::Call& call = *thread.call;
  const sysv::CallId id = call.id;
  if (!call.woken || !(call.inert || (may_sleep(call.op) && !call.interrupted))) return;
  if (call.transit || clock_.now() < call.kept_until) return;
  const Disturbance why = disturbance_of(thread);
  if (call.inert) {
    if (why != Disturbance::Death) return;
    finish(thread, kResubmit);
    return caller_.withdraw(id);
  }
  if (why != Disturbance::Ignored) return interrupt(thread, why);
  if (is_node_frozen() || std::exchange(thread.call->is_catching_up, true)) return;
  caller_.catch_up(id, [self = std::weak_ptr(self_), id] {
    const auto dispatcher = self.lock();
    if (!dispatcher) return;
    if (const auto found = (*dispatcher)->calls_.find(id); found != (*dispatcher)->calls_.end())
      (*dispatcher)->park(*found->second);
  });
}

void Dispatcher::interrupt(Thread& thread, Disturbance why) {
  if (thread.call->interrupted) return;
  thread.call->interrupted = why;
  thread.call->is_chosen = why == Disturbance::Handler && !is_about_to_pause(thread.host_tid);
  caller_.interrupt(thread.call->id, EINTR);
}

void Dispatcher::restart(Thread& thread) {
  Thread::Call& call = *thread.call;
  if (call.deadline != kNever)
    thread.slot->frame.timeout = std::max(call.deadline - clock_.now(), 0ns).count();
  call_file_.restart(*std::exchange(call.ioctl, std::nullopt));
}

// For a call that has ended without effect.
void Dispatcher::end_interrupted(Thread& thread, bool has_slept) {
  const Thread::Call& call = *thread.call;
  const bool was_woken = call.interrupted && has_slept;
  // Without a handler, semop fails but the message calls start again.
  const bool fails = was_woken && call.op == Op::Semop && call.interrupted != Disturbance::Handler &&
                     call.interrupted != Disturbance::Trap && call.interrupted != Disturbance::Death;
  if (!call.ioctl) {
    if (fails) thread.unclaimed = {call.digest, {-EINTR}};
    return forget_call(thread);
  }
  // A sleep that the home vouches for may have been seen, so the handler cannot count as having come before
  // it.
  if (call.yields_to_signal) return finish(thread, has_slept && !call.excused ? -EINTR : kHandleFirst);
  if (!was_woken) return finish(thread, kResubmit);
  // While the signal is pending, whoever runs its handler gets EINTR, as on Linux. But another thread may
  // have taken it only because the chosen one was held. It still ends this sleep, unless it may have ended
  // another.
  const bool was_robbed = call.is_chosen && proc::due_signals(thread.host_tid).handled == 0 &&
                          call.sleeps_broken == thread.process.sleeps_broken;
  ++thread.process.sleeps_broken;
  // A thaw wakes all threads, and then only the first is known to have been woken by the signal too.
  const bool was_signalled = call.interrupted == Disturbance::Handler &&
                             (!call.excused || thread.host_tid == thread.process.host_pid);
  if (call.handled || fails || (was_signalled && (call.op == Op::Semop || was_robbed)))
    return finish(thread, -EINTR);
  restart(thread);
  forget_call(thread);
}

bool Dispatcher::drop_saving_calls(ProcessId process) {
  bool any = false;
  for (const Key& key : thread_table_.threads_of(process)) {
    Thread& thread = *thread_table_.find(key);
    if (!thread.call || !thread.call->ioctl || disturbance_of(thread) != Disturbance::Death) continue;
    if (thread.call->is_fetching) caller_.withdraw(thread.call->id);
    any |= thread.call->is_fetching || std::exchange(thread.call->transit, nullptr) != nullptr ||
           caller_.stop_awaiting_save(thread.call->id);
  }
  return any;
}

// A held thread runs, as far as anyone can tell. So does a parked call's, until it is seen elsewhere.
bool Dispatcher::is_running(sysv::CallId call) {
  const auto found = calls_.find(call);
  return found != calls_.end() && (found->second->call->ioctl || !found->second->call->interrupted);
}

bool Dispatcher::can_claim(sysv::CallId call) {
  const auto found = calls_.find(call);
  return found != calls_.end() && found->second->call->ioctl && !must_yield_to_signal(*found->second);
}

// An ioctl gets one interrupt. If that came before the signal, the error is on the side of leaving an offer.
// It may have lain unread, but a held thread never runs again once it has learnt of it.
std::optional<Duration> Dispatcher::halted_for(sysv::CallId id) {
  const Thread& thread = *calls_.at(id);
  const Thread::Call& call = *thread.call;
  if (!call.woken || !halts(find_disturbance(thread.host_tid))) return std::nullopt;
  return std::max(clock_.now() - call.woken_at, time_since_last_turn(thread.host_tid));
}

// An offer may be younger than a fatal alarm, or than a signal whose handler may jump past the result. A
// call yields to handlers only once, or a stream of signals could keep it from ever taking anything.
bool Dispatcher::must_yield_to_signal(Thread& thread) {
  Thread::Call& call = *thread.call;
  if (!may_sleep(call.op)) return false;
  call_file_.catch_up();
  if (call.woken && !call.yields_to_signal) {
    const Disturbance why = disturbance_of(thread);
    call.yields_to_signal = (why == Disturbance::Death && may_die_of_timer(thread.host_tid)) ||
                            (why == Disturbance::Handler && !call.handled);
  }
  return call.yields_to_signal;
}

// A thread sends its interrupt only once it runs, which may be long after the signal.
void Dispatcher::settle_signalled(int32_t target, const Thread* sender, std::function<void()> done) {
  const std::shared_ptr<void> settled(nullptr, [self = std::weak_ptr(self_), done = std::move(done)](void*) {
    if (!self.expired()) done();
  });
  const auto settle = [&](Thread& thread) {
    if (!thread.call || thread.call->id == 0 || thread.call->inert) return;
    if (!thread.call->ioctl) {
      review_parked(thread);
    } else if (const Disturbance why = find_disturbance(thread.host_tid); halts(why)) {
      interrupt(thread, why);
    } else {
      return;
    }
    thread.call->awaited.push_back(settled);
  };
  if (const Process* process = lives_.find_by_pid(target)) {
    for (const Key& key : thread_table_.threads_of(process->id)) settle(*thread_table_.find(key));
  } else if (target <= 0) {
    pid_t group = 0;
    for (const auto& [id, thread] : calls_) {
      if (group <= 0) group = host_group_of(target, thread->process, sender);
      if (group > 0 && getpgid(thread->process.host_pid) == group) settle(*thread);
    }
  }
}

}  // namespace keyspan::programs
