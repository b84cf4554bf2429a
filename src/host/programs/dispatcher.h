#pragma once

#include <deque>

#include "programs/lives.h"
#include "programs/output_copier.h"
#include "programs/precedence.h"
#include "programs/thread_table.h"

namespace keyspan::programs {

// Takes the calls in the threads' slots to the Caller, and hands back the results. The kernel holds each
// thread meanwhile, so nobody can see it end, stop or run a handler until its call is settled.
class Dispatcher final : public ProcessObserver, private sysv::Waiter, CallFile::Listener {
 public:
  Dispatcher(os::EventLoop& loop, sysv::Caller& caller, Lives& lives, const Limits& limits, int node_proc,
             std::function<bool()> greet_newcomers);

  // Gives a thread a new slot, in place of any that it had. Null if that would pass a limit.
  Thread* seat(Process& process, pid_t host_tid, int32_t tid, Rights rights, Intent intent);
  const CallFile& call_file() const { return call_file_; }
  void set_limits(std::function<Limits(sysv::KeySpaceId)> limits_of);

  // As os::Task's.
  bool poll();
  Time prepare_to_sleep();

  // Looks at the next few slots, frees those whose threads have ended, and reviews the calls of the others.
  void sweep(size_t count);

  // A signal has just been sent to `target`, as kill names it. Calls `done` once the calls of the threads
  // that it ends or stops are settled, unless the dispatcher is destroyed first.
  void settle_signalled(int32_t target, const Thread* sender, std::function<void()> done);

  // For a node whose calls can no longer be settled. Every thread that is in a call, or makes one, dies
  // there.
  void let_go() { call_file_.abort(); }

  bool drop_saving_calls(ProcessId process);  // the Server's

  // For a thread that has shown state S: whether it would on Linux. If it is in a call, that asks the home.
  void check_sleep(int32_t tid, std::function<void(bool asleep)> done);

  void set_frozen(bool frozen);
  void set_freeze_probe(std::function<bool()> probe) { freeze_probe_ = std::move(probe); }
  void set_device_finder(DeviceFinder finder) { find_device_ = std::move(finder); }
  void set_unlister(Unlister unlister) { unlist_ = std::move(unlister); }
  void set_file_finder(FileFinder finder) { find_file_ = std::move(finder); }
  void set_signal_router(SignalRouter router) { route_signal_ = std::move(router); }
  void set_pager(PagerCall pager, BufferKeeper keeper) {
    ask_pager_ = std::move(pager);
    keep_buffer_ = std::move(keeper);
  }
  void set_gate(CallGate gate) { gate_ = std::move(gate); }
  const UsersCallStats& stats() const { return stats_; }
  void observe_waits(WaitObserver* observer);
  void visit_threads(WaitVisitor visit) const;

  void on_exec(ProcessId process) override { dismiss_all(process); }
  void on_exit(ProcessId process) override { dismiss_all(process); }

 private:
  using Key = ThreadTable::Key;

  struct SleepCheck {
    Time limit;
    std::function<void(bool)> done;
  };

  // How long after a thaw the freezer's interrupts may still come.
  static constexpr Duration kThawTime = 2s;

  // In dispatcher_interrupts.cpp.
  void on_interrupt(pid_t host_tid) override;
  bool is_running(sysv::CallId call) override;
  bool can_claim(sysv::CallId call) override;
  std::optional<Duration> halted_for(sysv::CallId id) override;
  bool is_node_frozen() const { return frozen_until_ == kNever || (freeze_probe_ && freeze_probe_()); }
  Disturbance disturbance_of(const Thread& thread) const;
  void note_interrupt(Thread& thread);
  void review_woken();
  void review_thawed(Thread& thread);
  void review(Thread& thread);
  void interrupt(Thread& thread, Disturbance why);
  void restart(Thread& thread);
  bool must_yield_to_signal(Thread& thread);
  void end_interrupted(Thread& thread, bool has_slept);

  // In dispatcher_parking.cpp.
  void park(Thread& thread);
  bool rejoin(Thread& thread, const Ioctl& ioctl);
  void unpark(Thread& thread, const Ioctl& ioctl);
  size_t digest_of(const Thread& thread) const;
  void review_parked();
  void review_parked(Thread& thread);
  void review_parked(sysv::CallId call) override;
  bool has_strayed(Thread& thread);
  void withdraw(Thread& thread, Disturbance why);

  // In dispatcher_outputs.cpp.
  bool can_store(sysv::CallId id, size_t bytes, bool assured) override;
  void on_lapse(sysv::CallId id) override;
  std::shared_ptr<void> begin_transit(sysv::CallId receive, const sysv::Result& result);
  void write_output(Thread& thread, sysv::Result result);

  void give_up_sleep_checks();  // in dispatcher_states.cpp

  void on_result(sysv::CallId call, sysv::Result result) override;
  void on_deadline(sysv::CallId call, Time deadline) override;
  void on_call(const Ioctl& ioctl) override;

  void dismiss(const Key& key);
  void dismiss_all(ProcessId process);

  bool has_arrival(const Thread& thread);
  void take_arrivals(Time now);
  bool take(const Ioctl& ioctl, Time now);  // false if it must wait
  bool renew_rights(Thread& thread);
  bool passes_gate(Thread& thread);
  void start(Thread& thread, const Ioctl& ioctl, Time now);
  void find_device(Thread& thread, const Frame& frame);
  void find_file(Thread& thread, const Frame& frame);
  void unlist(Thread& thread, const Frame& frame);
  void ask_pager(Thread& thread);
  void give_overflow(Thread& thread, const Frame& frame);
  void forward(Thread& thread, const Frame& frame);
  static Signal signal_of(const Thread& thread, const Frame& frame);
  void send_signal(Thread& thread, const Frame& frame);
  std::function<void(int error)> finish_later(const Thread& thread, int64_t success = 0);
  void return_call_files();
  Thread* sweep_one();  // null unless it has found a thread that lives
  void forget_call(Thread& thread);
  void finish(Thread& thread, int64_t value) { finish(thread, sysv::Result{value}); }
  void finish(Thread& thread, sysv::Result result);

  const os::EventLoop& loop_;
  const Clock& clock_;
  sysv::Caller& caller_;
  Lives& lives_;
  std::function<Limits(sysv::KeySpaceId)> limits_of_;
  CallFile call_file_;
  const int node_proc_;
  std::function<bool()> greet_newcomers_;  // true if there were any
  SignalRouter route_signal_;
  DeviceFinder find_device_;
  FileFinder find_file_;
  Unlister unlist_;
  PagerCall ask_pager_;
  BufferKeeper keep_buffer_;
  CallGate gate_;

  ThreadTable thread_table_;
  absl::flat_hash_map<sysv::CallId, Thread*> calls_;
  absl::flat_hash_map<sysv::CallId, int32_t> into_segments_;  // open receives, and their queues
  std::vector<Ioctl> arrivals_;                               // not yet started, in the kernel's order
  bool has_new_arrivals_ = false;
  std::deque<pid_t> woken_;  // host tids of threads to review
  Precedence precedence_;
  absl::btree_map<uint64_t, SleepCheck> sleep_checks_;
  OutputCopier copier_;
  uint64_t last_serial_ = 0;
  std::function<bool()> freeze_probe_;
  Time frozen_until_;
  Time swept_at_;  // every earlier interrupt has been read
  UsersCallStats stats_;
  WaitObserver* waits_ = nullptr;
  std::shared_ptr<Dispatcher*> self_ =
      std::make_shared<Dispatcher*>(this);  // for callbacks that may outlive it
};

}  // namespace keyspan::programs
