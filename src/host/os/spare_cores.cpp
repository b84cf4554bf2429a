#include "os/spare_cores.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace keyspan::os {
namespace {

// Whoever keeps the core this long is computing, and not just passing a message on.
constexpr Duration kLongAbsence = 500us;

// After such an absence polling rests for a multiple of it, which doubles while they keep coming.
constexpr int kLeastRestFactor = 4;
constexpr int kMostRestFactor = 256;
constexpr Duration kLongestRest = 1s;
constexpr Duration kForgetAfter = 100ms;

}  // namespace

int usable_cores() {
  cpu_set_t allowed;
  must(sched_getaffinity(0, sizeof(allowed), &allowed), "count this process's cores");
  return CPU_COUNT(&allowed);
}

SpareCores::SpareCores(const Clock& clock)
    : clock_(clock), cores_(usable_cores()), rest_factor_(kLeastRestFactor) {
  if (cores_ >= sysconf(_SC_NPROCESSORS_ONLN))
    load_ = Fd(must(open("/proc/loadavg", O_RDONLY | O_CLOEXEC), "open /proc/loadavg"));
}

bool SpareCores::any(Time now, bool strained) {
  if (cores_ == 1 || now < rest_until_) return false;
  if (!load_) return true;
  if (now < next_look_) return any_;
  next_look_ = now + (strained ? 1ms : 100us);
  char line[128] = {};
  int runnable = 0;  // the caller included
  any_ = pread(load_.get(), line, sizeof(line) - 1, 0) > 0 &&
         std::sscanf(line, "%*s %*s %*s %d", &runnable) == 1 &&
         runnable < cores_ + (strained ? cores_ / 2 : 0);
  return any_;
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
