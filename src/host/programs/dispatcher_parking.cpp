// A sleeper that Linux would not have woken keeps its place. But it needs a new ioctl, for the sake of a new
// interrupt. Until that comes its call is *parked*. The thread is not held meanwhile, so an offer waits until
// it is back, or is seen to have gone elsewhere. See journal/bugs/parked-sleeper-loses-place.md.

#include <absl/hash/hash.h>
#include <fmt/format.h>

#include "os/proc_stat.h"
#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

constexpr Duration kUsualParking = 1s;
constexpr Duration kLongestParking = 10s;    // a debugger may keep the thread for ever
constexpr Duration kLongestWayBack = 200ms;  // in processor time

Duration processor_time(pid_t host_tid) {
  const os::ProcStat stat(os::read_proc(host_tid, fmt::format("task/{}/stat", host_tid)));
  const uint64_t ticks = stat.number(os::ProcStat::UserTime) + stat.number(os::ProcStat::SystemTime);
  return Duration(1s) / sysconf(_SC_CLK_TCK) * static_cast<int64_t>(ticks);
}

}  // namespace

void Dispatcher::park(Thread& thread) {
  Thread::Call& call = *thread.call;
  call.is_catching_up = false;
  if (call.interrupted || is_node_frozen()) return;
  if (const Disturbance why = disturbance_of(thread); why != Disturbance::Ignored)
    return interrupt(thread, why);
  call.digest = digest_of(thread);
  call.parked_at = clock_.now();
  call.woken = call.excused = thread.may_feel_freeze = false;
  thread.slot->parked.store(1);
  caller_.set_parked(call.id, true);
  restart(thread);
}

// True if the ioctl is for a call that was parked. Any other is a handler's, so the parked one is over.
bool Dispatcher::rejoin(Thread& thread, const Ioctl& ioctl) {
  if (!thread.call && !thread.unclaimed) return false;
  const size_t digest = digest_of(thread);
  if (thread.call && thread.call->digest == digest) {
    unpark(thread, ioctl);
    return true;
  }
  if (thread.call) {
    caller_.withdraw(thread.call->id);
  } else if (thread.unclaimed->digest == digest) {
    thread.call =
        Thread::Call{.op = thread.slot->frame.op, .ioctl = ioctl, .transit = thread.unclaimed->transit};
    finish(thread, std::exchange(thread.unclaimed, std::nullopt)->result);
    return true;
  } else if (thread.unclaimed->result.value < 0) {
    thread.unclaimed.reset();
  }
  return false;
}

// This may end the call.
void Dispatcher::unpark(Thread& thread, const Ioctl& ioctl) {
  Thread::Call& call = *thread.call;
  call.ioctl = ioctl;
  thread.slot->parked.store(0);
  call.handled = thread.slot->frame.handled != 0;
  if (ioctl.interrupted) note_interrupt(thread);
  if (call.handled) return withdraw(thread, Disturbance::Handler);
  if (!call.awaited.empty() && !call.interrupted) {
    const Disturbance why = find_disturbance(thread.host_tid);
    halts(why) ? interrupt(thread, why) : call.awaited.clear();
  }
  caller_.set_parked(call.id, false);
}

size_t Dispatcher::digest_of(const Thread& thread) const {
  const Frame frame = thread.slot->frame;
  const absl::string_view data(reinterpret_cast<const char*>(thread.slot->data()),
                               std::min(frame.length, thread.limits.capacity));
  return absl::HashOf(frame.op, frame.id, frame.flags, frame.value, frame.size, data);
}

void Dispatcher::review_parked() {
  for (const auto& [id, thread] : calls_) {
    if (!thread->call->ioctl) review_parked(*thread);
  }
}

void Dispatcher::review_parked(sysv::CallId call) {
  const auto found = calls_.find(call);
  if (found != calls_.end() && !found->second->call->ioctl) review_parked(*found->second);
}

void Dispatcher::review_parked(Thread& thread) {
  if (thread.call->interrupted) return;
  if (const Disturbance why = find_disturbance(thread.host_tid); halts(why)) return withdraw(thread, why);
  // A traced thread stops twice for one signal, and shows neither for an instant in between.
  for (int look = 0; look < 2; ++look) {
    const JobControl control = job_control_of(thread.host_tid);
    if (control.is_stopped || control.stop) return withdraw(thread, Disturbance::Stop);
  }
  if (has_strayed(thread)) withdraw(thread, Disturbance::Trap);
}

// As after a handler's jump. Time alone does not show it, since the thread may be waiting for a core or for
// its tracer.
bool Dispatcher::has_strayed(Thread& thread) {
  Thread::Call& call = *thread.call;
  if (is_node_frozen()) return false;
  const Duration used = processor_time(thread.host_tid);
  if (!call.processor_time) call.processor_time = used;
  const Duration away = clock_.now() - std::max(call.parked_at, frozen_until_);
  if (away < kUsualParking) return false;
  const bool is_elsewhere = away >= kLongestParking || used - *call.processor_time >= kLongestWayBack ||
                            proc::sleeps_by_itself(node_proc_, thread.subject.tid);
  return is_elsewhere && !has_arrival(thread) && !is_node_frozen();
}

void Dispatcher::withdraw(Thread& thread, Disturbance why) {
  thread.call->interrupted = why;
  caller_.withdraw(thread.call->id);
}

}  // namespace keyspan::programs
