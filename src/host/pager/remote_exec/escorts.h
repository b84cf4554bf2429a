#pragma once

#include <absl/container/flat_hash_map.h>
#include <sched.h>

#include "base/back_off.h"
#include "os/event_loop.h"
#include "pager/remote_exec/escort_account.h"
#include "pager/remote_exec/visits.h"

namespace keyspan::pager {

// Threads that take the threads' side of visits off the loop. Each *escort* stays on one core, and serves the
// visitor that has just left that core, so it uses only time that the program has given up.
//
// Whenever it waits, or wakes its visitor, it *lends* the core: it takes the scheduler's idle class. The core
// then counts as free, so the visitor wakes there, and takes it at once. So the core neither halts during a
// visit nor needs an interrupt, which on a virtual machine cost more than all the rest. A thread of that
// class starves beside a busy one. So an escort holds no lock while it lends, and the loop ends a loan that
// keeps it waiting, and then avoids that core. See journal/decisions/escorts.md.
//
// All methods are for the loop's thread.
class Escorts final : os::Task {
 public:
  Escorts(os::EventLoop& loop, std::shared_ptr<Rehearsals> rehearsals,
          std::function<void(VisitReport)> on_report);
  ~Escorts() override;

  // The escort for a sleeping thread, if one can serve it now. A later call may find one that this has
  // started.
  std::optional<int> find(pid_t host_thread);

  // As in Visits.
  void begin(int core, Visit visit);
  void finish(int core, uint32_t thread, const std::optional<x86::Registers>& result, bool needs_page);
  void let_die(int core, uint32_t thread);

  // If that thread's visit is over, passes on its last report now, and drops any before it.
  void take_end(uint32_t thread);

  // The escorts let their threads go, and report nothing more.
  void end();

 private:
  class Desk;
  class Outbox;

  struct Mail {
    int core = 0;
    Time at;
    VisitReport report;
  };

  struct Escort {
    std::shared_ptr<Desk> desk;
    absl::flat_hash_map<uint32_t, bool> visits;  // by thread: whether the loop waits for the escort
    Time wanted;                                 // by find()
    Time used;
    Time look_at = kNever;
    BackOff starvations;
    bool has_starved = false;  // since the last visit ended
  };

  bool poll() override;
  Time prepare_to_sleep() override;
  void awake() override;

  void expect_report(Escort& escort, uint32_t thread);
  void pass_on(Mail mail);
  void look_after(Escort& escort, Time now);
  void open_outbox();

  os::EventLoop& loop_;
  std::shared_ptr<Rehearsals> rehearsals_;
  std::function<void(VisitReport)> on_report_;
  cpu_set_t cores_{};  // that may have escorts
  std::shared_ptr<Outbox> outbox_;
  os::EventLoop::Watch watch_;
  absl::flat_hash_map<int, Escort> escorts_;  // by core
  EscortAccount account_;
  Time next_look_ = kNever;
};

}  // namespace keyspan::pager
