#pragma once

#include <map>
#include <variant>

#include "pages/memory.h"
#include "sim/simulation.h"
#include "sim/task.h"
#include "sysv/client/caller.h"

namespace keyspan::sim {

class Programs;

// Ends a blocked call after a while, as a time-out (EAGAIN) or a signal (EINTR) does.
struct Interruption {
  Duration after = Duration::max();
  int error = 0;
};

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

  bool alive() const { return died_at_ == kEndOfTime; }

  // Whether others can see that it has died. The kernel holds it until its call and its undo are settled.
  bool is_seen_to_end() const { return is_seen_to_end_; }

  bool exited() const { return exited_; }  // by reaching its end
  Instant died_at() const { return died_at_; }
  Instant last_claim() const { return last_claim_; }  // when its node last confirmed that it waits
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

  // The rest is for Programs.
  void end_fault(bool lost);
  void begin_remote_exec(pages::Fault fault);
  void end_remote_exec(const Outcome& outcome);
  bool has_run() const { return !woken_; }
  void on_death_noticed();

 private:
  Task run_and_exit();
  void step(Duration delay, Action action);
  void begin_call(sysv::Request request, Interruption interruption);
  void try_access(pages::Fault fault, Pending<char*>::Done done);

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool is_running(sysv::CallId /*call*/) override { return alive(); }
  bool can_claim(sysv::CallId /*call*/) override {
    if (alive()) last_claim_ = sim_.now();
    return alive();
  }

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

  sysv::CallId call_ = 0;
  Instant last_claim_ = Instant::min();
  bool interrupted_ = false;
  std::optional<sysv::Attach> attaching_;
  Pending<sysv::Result>::Done on_return_;

  std::vector<std::pair<int32_t, SegmentInfo>> attachments_;
  std::function<void(bool lost)> on_fault_end_;
  std::vector<pages::PageRange> bound_writes_;
  pages::RemoteExecution execution_;
  Outcome exec_result_;
  bool has_processor_ = false;
  bool woken_ = false;
};

}  // namespace keyspan::sim
