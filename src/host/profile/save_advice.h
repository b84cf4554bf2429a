#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "programs/waits.h"

namespace keyspan::profile {

// Finds the jobs that spend most of their time on strict saves, from regular looks at all threads. A *job* is
// one user's processes in one key space.
class SaveAdvice {
 public:
  static constexpr Duration kBetweenLooks = 100ms;
  static constexpr unsigned kLooks = 100;     // for one verdict
  static constexpr Duration kMemory = 10min;  // a job that is slow after so long a break is a new one

  void see(const programs::Wait& wait, Time now);

  // Ends a look. Returns a process of each job that has now been found slow for the first time.
  std::vector<programs::Wait> end_look(Time now);

 private:
  struct Process {
    programs::Wait last;
    std::optional<unsigned> last_look;
    unsigned waiting = 0;  // looks
    bool rewrites = false;
  };

  absl::flat_hash_map<int32_t, Process> processes_;
  absl::flat_hash_map<std::pair<uint32_t, sysv::KeySpaceId>, Time> slow_at_;
  unsigned looks_ = 0;
};

}  // namespace keyspan::profile
