#pragma once

#include <list>

#include "os/event_loop.h"
#include "pager/pager.h"
#include "profile/recording.h"
#include "programs/server.h"

namespace keyspan::profile {

// Records one incarnation's waits for whoever asks. With no recording open, nothing calls it.
class Profiler final : programs::WaitObserver, os::Task {
 public:
  using Done = std::function<void(const Window&)>;

  static constexpr long kMostPerUser = 4;

  Profiler(os::EventLoop& loop, programs::Server& server, pager::Pager& pager,
           std::function<std::string(sysv::KeySpaceId)> space_name);

  // Open recordings get no answer.
  ~Profiler() override { observe(false); }

  // Calls `done` after `length`, or kLongestWindow. False if the user has too many open.
  bool record(uint32_t asker, Duration length, Done done);

 private:
  struct Open {
    Recording recording;
    Time end;
    Done done;
  };

  struct Sleep {
    uint64_t number = 0;  // among its thread's
    bool is_new = false;
  };

  void on_wait_end(const programs::Wait& wait) override;
  bool poll() override;
  Time prepare_to_sleep() override;

  void observe(bool on);
  void add_threads(Recording& recording, Time now);
  void look_at_locks(Time now);

  os::EventLoop& loop_;
  programs::Server& server_;
  pager::Pager& pager_;
  const Directory directory_;
  StackReader stacks_;
  CallCost call_cost_;
  std::list<Open> open_;
  absl::flat_hash_map<std::pair<pid_t, int32_t>, Sleep> sleeps_;  // at the last look, by host pid and tid
  Time last_look_;
  Time next_look_;
  bool observing_ = false;
};

}  // namespace keyspan::profile
