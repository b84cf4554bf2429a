#pragma once

#include <map>
#include <variant>

#include "pages/memory.h"
#include "sim/simulation.h"
#include "sim/task.h"
#include "sim/thread.h"

namespace keyspan::sim {

class Programs;

// A program with one thread. It outlives its death, so that checkers can ask when that was.
class Process final : sysv::Waiter {
 public:
  using Routine = std::function<Task(Process&)>;

  Process(Simulation& sim, Programs& programs, int32_t pid, uint32_t serial);

  // Runs `main` in this process, which then exits.
  void run(Routine main);

  Pending<std::monostate> sleep(Duration span);

  // A successful Attach also maps the segment, until the process ends.
  Pending<sysv::Result> call(sysv::Request request, Interruption interruption = {});

  // Ends with the page's bytes, good for this instant only, or with null for SIGBUS.
  Pending<char*> touch(const SegmentInfo& segment, pages::PageIndex page, pages::Access access);

  // An access that may run at a pinned page's shard. Ends with the registers after it, or with none for
  // SIGBUS.
  using Outcome = std::optional<x86::Registers>;
  Pending<Outcome> execute(const SegmentInfo& segment, pages::PageIndex page,
                           pages::RemoteExecution execution);

  // What its code would prove at a fault: it writes these pages of the segment before its next call.
  void set_bound_writes(std::vector<pages::PageRange> ranges) { bound_writes_ = std::move(ranges); }
  const std::vector<pages::PageRange>& bound_writes() const { return bound_writes_; }

  // A signal comes. Ends as its handler starts, once the thread has passed its latch.
  Pending<std::monostate> enter_handler();

  // What a detach or an exit waits for.
  Pending<std::monostate> save_for_leaving();

  // Any system call, by which it may tell others of all that it has written. Its calls and its end count too.
  void make_system_call() {
    ++system_calls_;
    last_system_call_ = sim_.now();
  }
  uint64_t system_calls() const { return system_calls_; }
  Instant last_system_call() const { return last_system_call_; }

  // For its later calls. Unlike a real process, it may go from one to another.
  void set_space(sysv::KeySpaceId space) { subject_.credentials.space = space; }

  void kill();

  // It reaches only a process that is in a semop, msgsnd or msgrcv, unless it is fatal.
  void signal(Signal signal) { thread_.signal(signal); }
  Thread& thread() { return thread_; }

  // Its later receives have their buffer in the first page of this segment, which it has attached.
  void set_inbox(const SegmentInfo& segment) { thread_.set_inbox(segment); }

  bool alive() const { return died_at_ == kEndOfTime; }

  // Whether others can see that it has died. The kernel holds it until its call and its undo are settled.
  bool is_seen_to_end() const { return is_seen_to_end_; }

  bool exited() const { return exited_; }  // by reaching its end
  Instant died_at() const { return died_at_; }
  Instant last_claim() const { return thread_.last_look(); }  // when its node last confirmed that it waits
  void reserve_processor() { has_processor_ = true; }
  bool can_act() const;
  int32_t pid() const { return subject_.pid; }
  uint32_t serial() const { return subject_.undo; }
  Programs& programs() const { return programs_; }
  std::string name() const;

  // What it waits for, for a report of a run that got stuck.
  const std::string& doing() const { return doing_; }

  // Since when it has been in a fault, or in a call that never sleeps; kEndOfTime if it is not.
  Instant held_up_since() const { return held_up_since_; }

  // The rest is for Programs and Thread.
  const sysv::Subject& subject() const { return subject_; }
  void step(Duration delay, Action action);
  void fetch_inbox(const SegmentInfo& segment, std::function<void(bool has_page)> done);
  void end_fault(bool lost);
  void begin_remote_exec(pages::Fault fault);
  void end_remote_exec(const Outcome& outcome);
  bool has_run() const { return !woken_; }
  void on_death_noticed();

 private:
  Task run_and_exit();
  void begin_call(sysv::Request request);
  void end_call(const sysv::Result& result);
  void try_access(pages::Fault fault, Pending<char*>::Done done);

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool can_claim(sysv::CallId /*call*/) override { return alive(); }

  Simulation& sim_;
  Programs& programs_;
  sysv::Subject subject_;
  Instant died_at_ = kEndOfTime;
  bool exited_ = false;
  bool is_exiting_ = false;
  bool is_seen_to_end_ = false;
  Routine main_;
  std::optional<Task> task_;
  std::string doing_;
  Instant held_up_since_ = kEndOfTime;
  uint64_t system_calls_ = 0;
  Instant last_system_call_{};

  Thread thread_{sim_, programs_, *this};
  sysv::CallId call_ = 0;  // one that its Thread does not make
  std::optional<sysv::Attach> attaching_;
  Pending<sysv::Result>::Done on_return_;

  std::vector<std::pair<int32_t, SegmentInfo>> attachments_;
  std::function<void(bool lost)> on_fault_end_;
  std::vector<std::function<void(bool)>> inbox_fetches_;
  std::vector<pages::PageRange> bound_writes_;
  pages::RemoteExecution execution_;
  Outcome exec_result_;
  bool has_processor_ = false;
  bool woken_ = false;
};

}  // namespace keyspan::sim
