#include "os/naps.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

namespace keyspan::os {
namespace {

constexpr Duration kPeriod = 10ms;
constexpr Duration kStep = 100us;

}  // namespace

void Naps::set_agents(size_t agents) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0 ||
      std::cmp_less_equal(agents, 2 * CPU_COUNT(&cores))) {
    *this = {};
  } else if (!statistics_) {
    statistics_ = Fd(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  }
}

Duration Naps::length(Time now) {
  if (!allowed_) return 0ns;
  if (!statistics_ || now - read_at_ < kPeriod) return length_;
  char line[80] = {};
  long running = 0;
  long waiting = 0;
  if (pread(statistics_.get(), line, sizeof(line) - 1, 0) > 0)
    std::sscanf(line, "%ld %ld", &running, &waiting);
  const Times before = std::exchange(times_, {Duration(running), Duration(waiting)});
  const Times spent{times_.running - before.running, times_.waiting - before.waiting};
  return length_ = next_length(length_, spent, now - std::exchange(read_at_, now));
}

Duration Naps::next_length(Duration length, Times spent, Duration elapsed) {
  // An agent with little to do gains nothing, however long it waits.
  const bool is_crowded = spent.waiting > spent.running && spent.waiting > elapsed / 20;
  return is_crowded ? std::min(length + kStep, kLongest) : std::max(length - elapsed / kPeriod * kStep, 0ns);
}

}  // namespace keyspan::os
