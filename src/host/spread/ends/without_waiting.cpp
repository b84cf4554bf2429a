#include "spread/ends/without_waiting.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <termios.h>
#include <unistd.h>

#include <climits>
#include <optional>

#include "os/event_loop.h"
#include "spread/ends/guard.h"

namespace keyspan::spread {
namespace {

constexpr Duration kMoment = 5ms;

// A terminal keeps other writers out only until a write returns, so a line that it has begun to take gets
// longer. A terminal that stays full is not ready for the next.
constexpr Duration kTimeForLine = 1s;

Time after(Duration length) { return os::SystemClock().now() + length; }

}  // namespace

int64_t move_without_waiting(int file, short direction, std::span<char> bytes, bool may_stop, Time deadline) {
  const auto move = [&](int flags, Time until) {
    const iovec part{bytes.data(), bytes.size()};
    const long moved =
        Guard(until).call(direction == POLLIN ? SYS_preadv2 : SYS_pwritev2, file, &part, 1, -1, 0, flags);
    return moved == -EINTR ? -EAGAIN : moved;
  };
  if (may_stop) {  // a terminal checks even a call for no bytes
    const Interruption stop(direction == POLLIN ? SIGTTIN : SIGTTOU);
    const Guard guard(after(kMoment));
    const long result = shim::marked(direction == POLLIN ? SYS_read : SYS_write, file, bytes.data(), 0);
    if (result < 0) return result == -EINTR ? -EAGAIN : result;
  }
  if (const int64_t result = move(RWF_NOWAIT, deadline); result != -EOPNOTSUPP) return result;
  // Terminals lack that flag, and so do pipes that were opened by a path. Another process may get in between.
  if (pollfd ready{file, direction}; poll(&ready, 1, 0) <= 0) return -EAGAIN;
  const bool is_line = direction == POLLOUT && bytes.size() <= PIPE_BUF && isatty(file) != 0;
  return move(0, std::min(deadline, after(is_line ? kTimeForLine : kMoment)));
}

int patience_ms(int file, short direction) {
  termios modes{};
  const bool times_out = direction == POLLIN && tcgetattr(file, &modes) == 0 &&
                         (modes.c_lflag & ICANON) == 0 && modes.c_cc[VMIN] == 0;
  if ((fcntl(file, F_GETFL) & O_NONBLOCK) != 0) return 0;
  return times_out ? std::max(modes.c_cc[VTIME] * 100, 1) : -1;
}

int64_t control_terminal(int terminal, uint32_t request, uintptr_t argument, bool may_stop) {
  std::optional<Interruption> stop;
  if (may_stop) stop.emplace(SIGTTOU);
  const Guard guard(after(kMoment));
  const long result = shim::marked(SYS_ioctl, terminal, request, argument);
  return result == -EINTR ? -EAGAIN : result;
}

}  // namespace keyspan::spread
