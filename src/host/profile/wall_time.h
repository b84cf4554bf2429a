#pragma once

#include <algorithm>
#include <numeric>

#include "profile/window.h"

namespace keyspan::profile {

// Divides one window of a job's wall time among its threads. Each slice goes to the threads that were *at
// work* in it: running their own code, or waiting for Keyspan. A thread that sleeps until another acts gets
// none. So a master that works alone has the whole slice, however many workers wait for it.
class WallTime {
 public:
  // `job` has every process of the job, from all nodes.
  WallTime(const std::vector<const Process*>& job, Duration length) {
    const double slice = std::chrono::duration<double>(length).count() / kSlices;
    std::array<double, kSlices> alive{}, at_work{}, dormant{};
    for (const Process* process : job) {
      const double active = activity_of(*process);
      for (size_t i = 0; i < kSlices; ++i) {
        const double start = slice * static_cast<double>(i), own = seconds_in(process->own, i);
        alive[i] =
            std::max(alive[i], std::min(process->last, start + slice) - std::max(process->first, start));
        dormant[i] += own * (1 - active);
        at_work[i] += own * active + seconds_in(process->stalled, i);
      }
      for (const Tally& tally : process->tallies) asleep_ += tally.asleep;
    }
    for (size_t i = 0; i < kSlices; ++i) {
      seconds_ += alive[i];
      weights_[i] = at_work[i] > alive[i] ? alive[i] / at_work[i] : 1;
      // While nobody is at work, the job waits for something outside Keyspan if it can, such as a disk.
      all_asleep_ += std::max(0.0, alive[i] - at_work[i] - dormant[i]);
    }
  }

  double seconds() const { return seconds_; }  // in which the job had a process

  double of(const Tally& tally) const {
    double seconds = asleep_ > 0 ? all_asleep_ * tally.asleep / asleep_ : 0;
    for (size_t i = 0; i < kSlices; ++i) seconds += seconds_in(tally.stalled, i) * weights_[i];
    return seconds;
  }

 private:
  static double seconds_in(const Timeline& line, size_t slice) {
    return slice < line.size() ? line[slice] * 1e-6 : 0;
  }

  // A parent in `wait` or a watchdog in `sleep` is not at work. A thread that gets a fair part of a busy
  // machine's core is.
  static double activity_of(const Process& process) {
    constexpr double kLeastPartOfACore = 0.25;
    const double own = std::reduce(process.own.begin(), process.own.end(), 0.0) * 1e-6;
    return process.processor < 0 || own == 0 ? 1 : std::min(1.0, process.processor / kLeastPartOfACore / own);
  }

  std::array<double, kSlices> weights_{};
  double seconds_ = 0;
  double asleep_ = 0;      // of all threads
  double all_asleep_ = 0;  // wall time in which they all were
};

}  // namespace keyspan::profile
