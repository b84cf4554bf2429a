#pragma once

#include "programs/lookout.h"
#include "programs/precedence.h"
#include "programs/thread_table.h"
#include "programs/truces.h"

namespace keyspan::programs {

// Takes the calls in the threads' slots to the Caller, and hands back the results.
class Dispatcher final : public ProcessObserver, private sysv::Waiter {
 public:
  Dispatcher(os::EventLoop& loop, sysv::Caller& caller, Lives& lives, const Limits& limits,
             const std::filesystem::path& doorbell, int node_proc, std::function<bool()> greet_newcomers);
  ~Dispatcher() override { caller_.set_lookout(nullptr); }

  // Gives a thread a new slot, in place of any that it had. Null if that would pass a limit.
  Thread* seat(Process& process, pid_t host_tid, int32_t tid, Rights rights, Intent intent);
  int bell_descriptor(const Thread& thread) const { return switchboard_.bell_descriptor(thread.line); }
  const CallLimits& limits() const { return limits_; }

  // As os::Task's.
  bool poll();
  Time prepare_to_sleep();
  void awake() { switchboard_.awake(); }

  // Looks at the next few slots, frees those whose threads have ended, and ends the calls of stopped ones.
  void sweep(size_t count);

  // Ends the sleeping calls of a process that has been sent SIGSTOP, which is then no waiter.
  // Calls `done` once their homes have heard, unless the dispatcher is destroyed first.
  void notice_stop(int32_t pid, std::function<void()> done);

  // For a thread that has shown state S: whether it would on Linux. If it is in a call, that asks the home.
  void check_sleep(int32_t tid, std::function<void(bool asleep)> done);

  // For the threads that the signal will reach, other than `sender`. 0 if none has a slot, and then `ready`
  // is not called.
  Truces::Id call_truce(const Signal& signal, const Thread* sender, std::function<void()> ready);
  void end_truce(Truces::Id truce) { truces_.end(truce); }

  void set_frozen(bool frozen) { frozen_until_ = frozen ? kNever : clock_.now() + kThawTime; }
  void set_freeze_probe(std::function<bool()> probe) { freeze_probe_ = std::move(probe); }
  void set_device_finder(DeviceFinder finder) { find_device_ = std::move(finder); }
  void set_signal_router(SignalRouter router) { route_signal_ = std::move(router); }
  const UsersCallStats& stats() const { return stats_; }
  void observe_waits(WaitObserver* observer);
  void visit_threads(WaitVisitor visit) const;

  void on_exec(ProcessId process) override { dismiss_all(process); }
  void on_exit(ProcessId process) override { dismiss_all(process); }

 private:
  using Key = ThreadTable::Key;

  // What a slot held when its mark was taken.
  struct Submission {
    Thread* thread = nullptr;  // null once dismissed
    uint32_t submitted = 0;
    uint64_t began = 0;
    Time found;
  };

  struct SleepCheck {
    Time limit;
    std::function<void(bool)> done;
  };

  // How long thawed threads have to report that they were disturbed.
  static constexpr Duration kThawTime = 2s;

  // In dispatcher_truces.cpp.
  void call_truce_for(Thread& thread, int32_t target);
  void follow_truces();

  void give_up_sleep_checks();  // in dispatcher_states.cpp

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool is_running(sysv::CallId call) override;
  bool can_claim(sysv::CallId call) override;

  void dismiss(const Key& key);
  void dismiss_all(ProcessId process);

  void collect();
  void take_batch(Time now);
  void start(Thread& thread, Time now);
  void find_device(Thread& thread, const Frame& frame);
  bool is_stale(Thread& thread) const;
  bool awaits_tracer(const Submission& entry, Time now) const;
  void forward(Thread& thread, const Frame& frame);
  static Signal signal_of(const Thread& thread, const Frame& frame);
  void send_signal(Thread& thread, const Frame& frame);
  std::function<void(int error)> finish_later(const Thread& thread, int64_t success = 0);
  void attend(Thread& thread, Time now);
  bool examine_sleeper(sysv::CallId call, Time now, bool last_try);  // see Lookout
  void interrupt(Thread& thread);
  void withdraw(Thread& thread);
  static bool is_replaced(Thread& thread);
  Thread* sweep_one();  // null unless it has found a thread that lives
  bool is_node_frozen() const { return frozen_until_ == kNever || (freeze_probe_ && freeze_probe_()); }
  proc::Condition condition_of(Thread& thread) const;
  bool is_stop(proc::Condition condition) const;
  void look_for_stop(Thread& thread);
  bool may_signal(const Thread& thread) const;
  void rouse_claimants();
  void forget_call(Thread& thread);
  void finish(Thread& thread, int64_t value, const Bytes& data = {});

  const os::EventLoop& loop_;
  const Clock& clock_;
  sysv::Caller& caller_;
  Lives& lives_;
  const CallLimits limits_;
  Switchboard switchboard_;
  const int node_proc_;
  std::function<bool()> greet_newcomers_;  // true if there were any
  SignalRouter route_signal_;
  DeviceFinder find_device_;

  ThreadTable thread_table_{switchboard_};
  absl::flat_hash_map<sysv::CallId, Thread*> calls_;
  absl::btree_set<std::pair<Time, sysv::CallId>> deadlines_;
  std::vector<Thread*> marked_;    // scratch for poll()
  std::vector<Submission> batch_;  // between polls, the calls that are held
  Precedence precedence_;
  std::vector<sysv::CallId> claimed_;  // since the loop last slept
  uint64_t last_claim_ = 0;            // or answer to a summons, by Intent's clock
  absl::btree_map<uint64_t, SleepCheck> sleep_checks_;
  Lookout lookout_;
  Truces truces_;
  std::vector<Key> barred_;
  uint64_t last_serial_ = 0;
  std::function<bool()> freeze_probe_;
  Time frozen_until_;
  UsersCallStats stats_;
  WaitObserver* waits_ = nullptr;
  std::shared_ptr<Dispatcher*> self_ =
      std::make_shared<Dispatcher*>(this);  // for callbacks that may outlive it
};

}  // namespace keyspan::programs
