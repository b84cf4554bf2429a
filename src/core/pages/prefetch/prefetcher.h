#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "pages/cache/requests.h"
#include "pages/writeback/releaser.h"

namespace keyspan::pages {

// Asks for each thread's working set as early as it can without taking pages from a node that still needs
// them. Only lazy segments have working sets, so an early write right breaks no promise.
class Prefetcher {
 public:
  Prefetcher(const Clock& clock, WorkingSets& working_sets, Requests& requests, Releaser& releaser)
      : clock_(clock), working_sets_(working_sets), requests_(requests), releaser_(releaser) {}

  // The call may sleep for long, so little is asked for now.
  void begin_call(const SyncCall& call, const WorkingSets::Outlook& outlook);

  // The thread is alive, and its call is about to succeed.
  void wake(uint32_t thread);
  void end_call(uint32_t thread, bool succeeded);

  // Adds to the open requests, which the caller sends.
  void on_fault(const Fault& fault, bool missed, const Forecast& forecast);

  Duration usual_wait() const { return wait_; }
  void on_miss_answered(Duration waited);
  void forget_thread(uint32_t thread);
  void clear();

  Time next_deadline() const { return std::min(next_timer(), next_lapse_); }
  void tick();

 private:
  enum Timer : uint8_t { AskLate, GiveUp, kTimers };

  struct Thread {
    bool slept = false;
    Footprint late;
    Footprint retried;  // since its last call
    std::array<Time, kTimers> due{kNever, kNever};
  };

  Duration lead() const { return 2 * wait_; }
  Time next_timer() const { return timers_.empty() ? kNever : std::get<Time>(*timers_.begin()); }
  void ask(uint32_t thread, const Footprint& pages, Requests::Basis basis, uint64_t most = UINT64_MAX);
  void plan(uint32_t thread, const Forecast& forecast);
  void give_up_later(uint32_t thread);
  void set_timer(uint32_t thread, Timer timer, Time due);
  void cancel_timers(uint32_t thread);
  void withdraw_lapsed(Time now);

  const Clock& clock_;
  WorkingSets& working_sets_;
  Requests& requests_;
  Releaser& releaser_;
  std::map<uint32_t, Thread> threads_;
  absl::btree_set<std::tuple<Time, uint32_t, Timer>> timers_;

  // When each extent's patient requests lapse, whatever their thread does. Nothing else need ever answer
  // them.
  std::map<ExtentId, Time> lapses_;
  Time next_lapse_ = kNever;

  Duration wait_ = 200us;  // for a page, as a rule
};

}  // namespace keyspan::pages
