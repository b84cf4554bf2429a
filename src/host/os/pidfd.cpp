#include "os/pidfd.h"

#include <fmt/format.h>

#include <thread>

#include "os/bounded_call.h"
#include "os/capabilities.h"
#include "os/fd.h"
#include "os/standard_error.h"
#include "os/start_thread.h"

namespace keyspan::os {

void tell(int pidfd, std::string_view text, IfFull if_full) {
  const Fd stream(syscall(SYS_pidfd_getfd, pidfd, STDERR_FILENO, 0));
  pollfd room{stream.get(), POLLOUT};
  if (!is_standard_error(stream.get(), syscall) || (if_full == IfFull::Drop && poll(&room, 1, 0) <= 0))
    return;

  // The program chose the file, so this thread writes there without root's capabilities.
  const CapabilitiesLowered lowered(CapabilitiesLowered::kAll);
  if (!lowered) return;
  const std::string line = fmt::format("keyspan: {}\n", text);
  std::ignore = write(stream.get(), line.data(), line.size());
}

void tell_apart(int pidfd, std::string_view text, IfFull if_full) try {
  const auto write = [&] {
    if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
    const Fd process(syscall(SYS_pidfd_getfd, Fd(open_pidfd(getpid())).get(), pidfd, 0));
    tell(process.get(), text, if_full);
  };
  start_thread([&] { return std::thread(write); }).join();
} catch (const std::system_error&) {
  return;  // with no thread to spare, the line is dropped
}

void tell_briefly(int pidfd, std::string_view text) {
  thread_local BoundedCaller caller;
  const auto write = [process = std::make_shared<Fd>(dup(pidfd)), line = std::string(text)] {
    tell_apart(process->get(), line, IfFull::Drop);
    return true;
  };
  caller(write, 20ms);
}

}  // namespace keyspan::os
