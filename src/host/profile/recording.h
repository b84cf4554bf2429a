#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "profile/stack_reader.h"

namespace keyspan::profile {

// What a recording asks about the node's programs.
struct Directory {
  std::function<pid_t(int32_t tid)> host_thread;  // or 0
  std::function<std::string(sysv::KeySpaceId)> space_name;
};

// A process's name, as ps shows it. Never waits for the process.
std::string command_of(pid_t host_pid);

// Shortens the lists towards `aim` tallies in all, and loses no time: of a process's waits that differ only
// in their semaphore, type or obstacle's place, the shortest are counted with a longer one.
void fold_tallies(Window& window, size_t aim);

// The agent is not told when a call begins to sleep. So it learns what calls take when they do not, as the
// lower quartile of all, and takes one that lasts several times as long for a sleep.
class CallCost {
 public:
  void learn(Duration call) {
    quartile_ =
        std::clamp<Duration>(call > quartile_ ? quartile_ * 33 / 32 : quartile_ * 29 / 32, 10us, 10ms);
  }
  Duration of(Duration call) const { return call <= 4 * quartile_ ? call : quartile_; }

 private:
  Duration quartile_ = 200us;
};

// Adds up the waits of one user's threads, or for root everyone's, into a Window. Times and counts are exact.
// Stacks are sampled, in proportion to the time waited.
class Recording {
 public:
  Recording(uint32_t asker, Time start, Duration length, const Directory& directory, StackReader& stacks)
      : asker_(asker),
        start_(start),
        slice_(std::max<Duration>(length / static_cast<int64_t>(kSlices), 1us)),
        directory_(directory),
        stacks_(stacks) {}

  uint32_t asker() const { return asker_; }

  // The thread is alive at `now`, and has waited until then if the wait has a cause. If that is one that can
  // sleep, it was stalled only for the last `cost`.
  void add(const programs::Wait& wait, Time now, Duration cost = {});

  Window finish() &&;

 private:
  struct Watched {
    Process process;
    CodeMap code;
    absl::flat_hash_map<int32_t, std::pair<Time, Time>> threads;  // when first and last seen
    absl::flat_hash_map<std::tuple<Cause, int32_t, int64_t, Need, Obstacle>, Tally> tallies;
    absl::btree_map<std::tuple<Cause, int32_t, int64_t, Reason, Stack>, double> samples;
    Timeline waited;
    pid_t host_pid = 0;
    std::optional<Duration> processor;                                  // that it had used when first seen
    absl::flat_hash_map<std::pair<int32_t, int32_t>, double> rewrites;  // by segment and releaser
  };

  struct Page {
    uint64_t faults = 0;
    absl::flat_hash_map<std::pair<int32_t, int64_t>, Touch> touches;  // by pid and offset
  };

  Watched& watch(const programs::Wait& wait, Time since, Time now);
  bool count_fault(const programs::Wait& wait, double seconds);
  void count_rewrite(Watched& watched, const programs::Wait& wait, double seconds);
  void sample(Watched& watched, const programs::Wait& wait, int64_t page, double seconds);
  void spread(Timeline& line, Time since, Time now) const;
  void time_threads(Watched& watched) const;
  double sampled_seconds(int32_t tid, Time since, Time now) const;

  const uint32_t asker_;
  const Time start_;
  const Duration slice_;
  const Directory& directory_;
  StackReader& stacks_;
  absl::flat_hash_map<int32_t, Watched> processes_;
  absl::flat_hash_map<std::pair<int32_t, int64_t>, Page> pages_;
  absl::flat_hash_map<sysv::KeySpaceId, int32_t> last_releasers_;
  size_t rewrites_ = 0;
  size_t threads_ = 0;
  size_t tallies_ = 0;
  size_t touches_ = 0;
};

}  // namespace keyspan::profile
