#include "spread/ends/clocks.h"

#include <fmt/format.h>
#include <sched.h>

#include <fstream>
#include <sstream>

#include "os/proc.h"

namespace keyspan::spread {
namespace {

constexpr int64_t kSecond = 1'000'000'000;

int64_t read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

}  // namespace

Clocks read_clocks() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return {boot, os::read_proc(getpid(), "timens_offsets"), read(CLOCK_REALTIME), read(CLOCK_MONOTONIC),
          read(CLOCK_BOOTTIME)};
}

// The time of day says how long the way has taken. A pause between two readings, there or here, can only put
// the clocks forward.
void carry_clocks(const Clocks& origins) {
  constexpr char kFailure[] = "cannot have its clocks";
  const Clocks own = read_clocks();
  if (own.boot == origins.boot && own.offsets == origins.offsets) return;
  const int64_t on_the_way = std::max<int64_t>(read(CLOCK_REALTIME) - origins.of_day, 0);
  std::istringstream present(own.offsets);
  std::string name;
  std::string wanted;
  for (int64_t seconds = 0, rest = 0; present >> name >> seconds >> rest;) {
    rest += on_the_way +
            (name == "monotonic" ? origins.monotonic - own.monotonic : origins.since_boot - own.since_boot);
    const int64_t fraction = (rest % kSecond + kSecond) % kSecond;
    wanted += fmt::format("{} {} {}\n", name, seconds + (rest - fraction) / kSecond, fraction);
  }
  os::must(unshare(CLONE_NEWTIME), kFailure);
  os::must(write(os::open_proc(getpid(), "timens_offsets", O_WRONLY).get(), wanted.data(), wanted.size()),
           kFailure);
}

}  // namespace keyspan::spread
