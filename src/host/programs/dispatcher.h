#pragma once

#include <deque>

#include "programs/key_display.h"
#include "programs/lives.h"
#include "programs/output_copier.h"
#include "programs/precedence.h"
#include "programs/thread_table.h"
#include "sysv/held/held_calls.h"

namespace keyspan::programs {

// Takes up the calls in the threads' slots, and hands back the results. It passes those of System V to
// sysv::HeldCalls. The kernel holds each thread meanwhile.
class Dispatcher final : public ProcessObserver, CallFile::Listener {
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

  void set_frozen(bool frozen) { held_calls_.set_frozen(frozen); }
  void set_freeze_probe(std::function<bool()> probe) { held_calls_.set_freeze_probe(std::move(probe)); }
  void set_device_finder(DeviceFinder finder) { find_device_ = std::move(finder); }
  void set_unlister(Unlister unlister) { unlist_ = std::move(unlister); }
  void set_size_check(SizeCheck check) { exceeds_memory_ = std::move(check); }
  void set_file_finder(FileFinder finder) { find_file_ = std::move(finder); }
  void set_signal_router(SignalRouter router) { route_signal_ = std::move(router); }
  void set_pager(PagerCall pager, BufferKeeper keeper, PlainCheck is_plain) {
    is_plain_ = std::move(is_plain);
    ask_pager_ = std::move(pager);
    keep_buffer_ = std::move(keeper);
    if (keep_buffer_) held_calls_.set_fetches_buffers();
  }
  void set_gate(CallGate gate) { gate_ = std::move(gate); }
  const UsersCallStats& stats() const { return stats_; }
  SpaceTimes& space_times() { return space_times_; }
  void observe_waits(WaitObserver* observer) { waits_ = observer; }
  void visit_threads(WaitVisitor visit) const;

  void on_exec(ProcessId process) override { dismiss_all(process); }
  void on_exit(ProcessId process) override { dismiss_all(process); }

 private:
  using Key = ThreadTable::Key;

  struct SleepCheck {
    Time limit;
    std::function<void(bool)> done;
  };

  void on_save_end(sysv::CallId id);  // in waits.cpp

  // In dispatcher_held.cpp.
  class Held;
  void admit(Thread& thread);
  Thread* find_caller(sysv::CallId call) const;
  bool rejoin(Thread& thread, const Ioctl& ioctl);

  // In dispatcher_interrupts.cpp.
  void on_interrupt(pid_t host_tid) override;
  void note_interrupt(Thread& thread);
  bool has_woken() const { return !woken_.empty() || held_calls_.has_woken(); }
  void review_woken();
  void review(Thread& thread);

  void write_output(Thread& thread, sysv::Result result);  // in dispatcher_outputs.cpp
  void give_up_sleep_checks();                             // in dispatcher_states.cpp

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
  SizeCheck exceeds_memory_;
  PagerCall ask_pager_;
  BufferKeeper keep_buffer_;
  PlainCheck is_plain_;
  CallGate gate_;

  ThreadTable thread_table_;
  sysv::HeldCalls held_calls_{clock_, caller_};  // ends before the threads, whose calls then tell nobody
  std::vector<Ioctl> arrivals_;                  // not yet started, in the kernel's order
  bool has_new_arrivals_ = false;
  std::deque<pid_t> woken_;  // host tids of threads whose calls the agent serves itself
  Precedence precedence_;
  KeyDisplay key_display_{clock_, caller_.keys()};
  absl::btree_map<uint64_t, SleepCheck> sleep_checks_;
  OutputCopier copier_;
  uint64_t last_serial_ = 0;
  UsersCallStats stats_;
  SpaceTimes space_times_;
  WaitObserver* waits_ = nullptr;
  std::shared_ptr<Dispatcher*> self_ =
      std::make_shared<Dispatcher*>(this);  // for callbacks that may outlive it
};

}  // namespace keyspan::programs
