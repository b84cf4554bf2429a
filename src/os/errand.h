#pragma once

// An experiment: the waking thread also sends the loop's parcels.

#include <atomic>
#include <functional>
#include <mutex>

namespace keyspan::os {

inline std::atomic<bool> helper_spins = false;
inline std::atomic<bool> errand_waits = false;
inline std::mutex errand_mutex;
inline std::function<void()> errand;

inline bool run_errand() {
  if (!errand_waits) return false;
  const std::lock_guard lock(errand_mutex);
  if (!errand_waits) return false;
  errand();
  errand_waits = false;
  return true;
}

}  // namespace keyspan::os
