// Linux's side of sysv::HeldCalls: what the kernel shows of a thread, and how its ioctl is answered.

#include <absl/hash/hash.h>
#include <fmt/format.h>

#include "os/pidfd.h"
#include "os/proc.h"
#include "os/proc_stat.h"
#include "programs/dispatcher.h"
#include "programs/disturbance.h"
#include "programs/stamp.h"
#include "programs/user_namespace.h"

namespace keyspan::programs {
namespace {

size_t digest_of(const Thread& thread) {
  const Frame frame = thread.slot->frame;
  const absl::string_view data(reinterpret_cast<const char*>(thread.slot->data()),
                               std::min(frame.length, thread.limits.capacity));
  return absl::HashOf(frame.op, frame.id, frame.flags, frame.value, frame.size, data);
}

}  // namespace

class Dispatcher::Held final : public sysv::HeldThread {
 public:
  Held(Dispatcher& dispatcher, Thread& thread)
      : HeldThread(thread.process.sleeps_broken, thread.host_tid == thread.process.host_pid),
        dispatcher_(dispatcher),
        thread_(thread) {}

  Thread& thread() const { return thread_; }

  void hear_interrupts() override { dispatcher_.call_file_.catch_up(); }
  Disturbance disturbance() const override { return find_disturbance(thread_.host_tid); }

  // The usual signals come from a kill, which waits for the call and must not take back an earlier post.
  bool may_die_of_timer() const override {
    const uint64_t fatal = proc::due_signals(thread_.host_tid).fatal;
    for (int signal = 1; signal < NSIG; ++signal) {
      if ((fatal >> (signal - 1) & 1) != 0 && !usually_halts(signal)) return true;
    }
    return false;
  }

  bool has_handler_due() const override { return proc::due_signals(thread_.host_tid).handled != 0; }
  bool is_about_to_pause() const override { return programs::is_about_to_pause(thread_.host_tid); }

  // A traced thread stops twice for one signal, and shows neither for an instant in between.
  bool is_stopped() const override {
    for (int look = 0; look < 2; ++look) {
      const JobControl control = job_control_of(thread_.host_tid);
      if (control.is_stopped || control.stop) return true;
    }
    return false;
  }

  bool sleeps_by_itself() const override {
    dispatcher_.call_file_.await_answers();
    return proc::sleeps_by_itself(dispatcher_.node_proc_, thread_.subject.tid);
  }

  Duration processor_time() const override {
    const os::ProcStat stat(os::read_proc(thread_.host_tid, fmt::format("task/{}/stat", thread_.host_tid)));
    const uint64_t ticks = stat.number(os::ProcStat::UserTime) + stat.number(os::ProcStat::SystemTime);
    return Duration(1s) / sysconf(_SC_CLK_TCK) * static_cast<int64_t>(ticks);
  }

  bool has_new_ioctl() override { return dispatcher_.has_arrival(thread_); }

  void answer(sysv::Result result, Delivery delivery) override {
    count_call();
    if (thread_.call->maps_ids) result.data = with_own_ids(thread_.host_tid, result.data);
    thread_.call->delivery = std::move(delivery);
    dispatcher_.finish(thread_, std::move(result));
  }

  void send_back(Retry retry, Time deadline) override {
    count_call();
    if (retry != Retry::UnlessHandled)
      return dispatcher_.finish(thread_, retry == Retry::AtOnce ? kResubmit : kHandleFirst);
    restart(deadline);
    dispatcher_.forget_call(thread_);
  }

  size_t park(Time deadline) override {
    const size_t digest = digest_of(thread_);
    thread_.call->woken_at = kNever;
    thread_.slot->parked.store(1);
    restart(deadline);
    return digest;
  }

  void on_end_while_parked() override {
    count_call();
    dispatcher_.forget_call(thread_);
  }

  bool can_carry(size_t bytes) const override {
    if (bytes <= kLargestOutput) return true;
    const uint64_t buffer = thread_.call->ioctl->buffer;
    return dispatcher_.is_plain_ &&
           dispatcher_.is_plain_(thread_.process.host_pid, buffer + kLargestOutput, buffer + bytes);
  }

  Sealer keep_buffer(size_t bytes, Duration patience) override {
    return dispatcher_.keep_buffer_(thread_.process.id, thread_.process.host_pid, thread_.call->ioctl->buffer,
                                    bytes, patience);
  }

  void fetch_buffer(size_t bytes, Duration pause, std::function<void(bool)> done) override {
    const auto is_open = [&calls = dispatcher_.held_calls_, id = thread_.call->id] {
      return calls.find(id) != nullptr;
    };
    auto report = [this, is_open, done = std::move(done)](bool has_pages) {
      if (!has_pages && is_open() && !call()->inbox->is_in_segment) {
        os::tell_briefly(
            thread_.process.pidfd.get(),
            "a message of over 16 KB stays in its queue, with EFAULT, since no other process can "
            "write its buffer, as in memfd_secret's or a device's memory; use ordinary memory");
      }
      done(has_pages);
    };
    dispatcher_.copier_.add({thread_.payer,
                             OutputCopier::fetch(thread_.host_tid, thread_.call->ioctl->buffer, bytes, pause),
                             is_open, std::move(report), true});
  }

 private:
  void count_call() const {
    const Thread::Call& call = *thread_.call;
    if (call.id == 0) return;
    const auto& who = thread_.subject.credentials;
    const Time now = dispatcher_.clock_.now();
    dispatcher_.stats_[who.uid][static_cast<size_t>(call.op)].add(now - call.start);
    dispatcher_.space_times_.add(who.space, SpaceTimes::Calls, std::max(call.start, call.saved), now);
  }

  void restart(Time deadline) const {
    if (deadline != kNever)
      thread_.slot->frame.timeout = std::max(deadline - dispatcher_.clock_.now(), 0ns).count();
    dispatcher_.call_file_.restart(*std::exchange(thread_.call->ioctl, std::nullopt));
  }

  Dispatcher& dispatcher_;
  Thread& thread_;
};

void Dispatcher::admit(Thread& thread) {
  thread.held = std::make_unique<Held>(*this, thread);
  held_calls_.admit(*thread.held);
}

Thread* Dispatcher::find_caller(sysv::CallId call) const {
  const sysv::HeldThread* held = held_calls_.find(call);
  return held != nullptr ? &static_cast<const Held*>(held)->thread() : nullptr;
}

// True if the ioctl is for a call that was parked.
bool Dispatcher::rejoin(Thread& thread, const Ioctl& ioctl) {
  if (!thread.held->call() && !thread.held->has_unclaimed_result()) return false;
  if (thread.call && thread.call->id == 0) return false;
  if (!held_calls_.comes_back(*thread.held, digest_of(thread))) return false;
  if (!thread.call) thread.call = Thread::Call{.op = thread.slot->frame.op};
  thread.call->ioctl = ioctl;
  if (ioctl.interrupted) thread.call->woken_at = clock_.now();
  thread.slot->parked.store(0);
  held_calls_.rejoin(*thread.held, {thread.slot->frame.handled != 0, ioctl.interrupted});
  return true;
}

}  // namespace keyspan::programs
