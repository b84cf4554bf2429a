#include "os/spare_cores.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <utility>

namespace keyspan::os {
namespace {

// Whoever keeps the core this long is computing, and not just passing a message on.
constexpr Duration kLongAbsence = 500us;

// After such an absence polling rests for a multiple of it, which doubles while they keep coming.
constexpr int kLeastRestFactor = 4;
constexpr int kMostRestFactor = 256;
constexpr Duration kLongestRest = 1s;
constexpr Duration kForgetAfter = 100ms;

constexpr Duration kLookEvery = 100us;
constexpr int kPlentyOfCores = 8;

// A core is shared if another thread has had it at more than one look in four, for a millisecond or more.
constexpr int kLooksPerSwitch = 4;
constexpr int kMostSharing = 30;
constexpr Duration kLeastSharedRest = 2ms;

}  // namespace

SpareCores::SpareCores(const Clock& clock) : clock_(clock), rest_factor_(kLeastRestFactor) {
  cpu_set_t allowed;
  must(sched_getaffinity(0, sizeof(allowed), &allowed), "count this process's cores");
  cores_ = CPU_COUNT(&allowed);
  if (cores_ >= sysconf(_SC_NPROCESSORS_ONLN))
    load_ = Fd(must(open("/proc/loadavg", O_RDONLY | O_CLOEXEC), "open /proc/loadavg"));
  // Polling on a core's second hardware thread slows whoever computes on its first.
  bool has_siblings = false;
  std::ifstream("/sys/devices/system/cpu/smt/active") >> has_siblings;
  const int whole_cores = has_siblings ? cores_ / 2 : cores_;
  if (whole_cores >= kPlentyOfCores) most_runnable_ = whole_cores - whole_cores / kPlentyOfCores;
}

bool SpareCores::any(Time now) {
  if (cores_ == 1 || now < rest_until_) return false;
  look(now);
  return runnable_ < cores_;
}

bool SpareCores::plenty(Time now) {
  if (most_runnable_ == 0 || now < shared_until_ || !any(now) || runnable_ > most_runnable_) return false;
  note_sharing(now);
  return true;
}

void SpareCores::look(Time now) {
  if (!load_ || now < next_look_) return;
  next_look_ = now + kLookEvery;
  char line[128] = {};
  if (pread(load_.get(), line, sizeof(line) - 1, 0) <= 0 ||
      std::sscanf(line, "%*s %*s %*s %d", &runnable_) != 1) {
    runnable_ = cores_;
  } else {
    runnable_ -= std::min(idlers * agents, cores_);
  }
}

// Threads that poll on one core give way to each other too briefly to be timed, so this counts the times.
void SpareCores::note_sharing(Time now) {
  if (now < next_count_) return;
  next_count_ = now + kLookEvery;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const bool shared = std::exchange(switches_, usage.ru_nivcsw) != usage.ru_nivcsw;
  sharing_ = shared ? sharing_ + kLooksPerSwitch - 1 : std::max(sharing_ - 1, 0);
  if (sharing_ < kMostSharing) return;
  sharing_ = 0;
  const bool again = now - shared_until_ < std::max(shared_rest_, kForgetAfter / 4);
  shared_rest_ = again ? std::clamp(2 * shared_rest_, kLeastSharedRest, kLongestRest) : kLeastSharedRest;
  shared_until_ = now + shared_rest_;
}

void SpareCores::give_way() {
  const Time left = clock_.now();
  sched_yield();
  const Time back = clock_.now();
  if (back - left < kLongAbsence) return;
  const bool again = left - rest_until_ < kForgetAfter;
  rest_factor_ = again ? std::min(2 * rest_factor_, kMostRestFactor) : kLeastRestFactor;
  rest_until_ = back + std::min(rest_factor_ * (back - left), kLongestRest);
}

}  // namespace keyspan::os
