#include "pager/address_spaces/kill_switch.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>

namespace keyspan::pager {

KillSwitch::KillSwitch() {
  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  const os::Fd reader(ends[0]);
  writer_ = os::Fd(ends[1]);
}

os::Fd KillSwitch::arm(pid_t host_pid, int userfault) {
  constexpr int kFlags = O_RDONLY | O_NONBLOCK | O_CLOEXEC;
  os::Fd reader(open(fmt::format("/proc/self/fd/{}", writer_.get()).c_str(), kFlags));
  const int highest = std::max(reader.get(), userfault);
  if (!reader) return {};
  if (writer_.get() < highest) {
    os::Fd higher(fcntl(writer_.get(), F_DUPFD_CLOEXEC, highest));
    if (!higher) return {};
    writer_ = std::move(higher);
  }
  const bool is_armed = fcntl(reader.get(), F_SETOWN, host_pid) == 0 &&
                        fcntl(reader.get(), F_SETSIG, SIGKILL) == 0 &&
                        fcntl(reader.get(), F_SETFL, kFlags | O_ASYNC) == 0;
  return is_armed ? std::move(reader) : os::Fd();
}

}  // namespace keyspan::pager
