#include "cli/spread/without_waiting.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <optional>

#include "os/fd.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

constexpr timespec kMoment{.tv_nsec = 5'000'000};

// A terminal keeps other writers out only until a write returns, so a line that it has begun to take gets
// longer. A terminal that stays full is not ready for the next.
constexpr timespec kTimeForLine{.tv_sec = 1};

std::array<siginfo_t, NSIG> caught;

// While it lasts, the signal interrupts calls. Unless it was our own alarm, it is pending again afterwards.
class Interruption {
 public:
  explicit Interruption(int signal) : signal_(signal) {
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int number, siginfo_t* info, void*) {
      if (number != SIGALRM || info->si_code != SI_TIMER) caught[number] = *info;
    };
    sigaction(signal, &action, nullptr);
    caught[signal] = {};
    mask(SIG_UNBLOCK);
  }
  Interruption(const Interruption&) = delete;
  ~Interruption() {
    mask(SIG_BLOCK);
    if (caught[signal_].si_signo != 0) shim::marked(SYS_rt_sigqueueinfo, getpid(), signal_, &caught[signal_]);
  }

 private:
  void mask(int how) const {
    const shim::SignalSet only = shim::signal_bit(signal_);
    shim::raw(SYS_rt_sigprocmask, how, &only, nullptr, sizeof only);
  }

  int signal_;
};

// While it lasts, no call sleeps for long. Its signal is for the thread, and so merges with none that is sent
// to the process.
class Deadline {
 public:
  explicit Deadline(timespec first = kMoment) {
    const itimerspec again_and_again{kMoment, first};
    sigevent event{.sigev_signo = SIGALRM, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    shim::raw(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer_);
    shim::raw(SYS_timer_settime, timer_, 0, &again_and_again, nullptr);
  }
  Deadline(const Deadline&) = delete;
  ~Deadline() { shim::raw(SYS_timer_delete, timer_); }

 private:
  Interruption alarm_{SIGALRM};
  int timer_ = -1;
};

}  // namespace

int64_t move_without_waiting(int file, short direction, std::span<char> bytes, bool may_stop) {
  const auto move = [&](int flags) -> int64_t {
    const iovec part{bytes.data(), bytes.size()};
    const ssize_t moved = (direction == POLLIN ? preadv2 : pwritev2)(file, &part, 1, -1, flags);
    return moved >= 0 ? moved : errno == EINTR ? -EAGAIN : -errno;
  };
  if (may_stop) {  // a terminal checks even a call for no bytes
    const Interruption stop(direction == POLLIN ? SIGTTIN : SIGTTOU);
    const Deadline deadline;
    const long result = shim::marked(direction == POLLIN ? SYS_read : SYS_write, file, bytes.data(), 0);
    if (result < 0) return result == -EINTR ? -EAGAIN : result;
  }
  if (const int64_t result = move(RWF_NOWAIT); result != -EOPNOTSUPP) return result;
  // Terminals lack that flag, and so do pipes that were opened by a path. Another process may get in between.
  if (pollfd ready{file, direction}; poll(&ready, 1, 0) <= 0) return -EAGAIN;
  const bool is_line = direction == POLLOUT && bytes.size() <= PIPE_BUF && isatty(file) != 0;
  const Deadline deadline(is_line ? kTimeForLine : kMoment);
  return move(0);
}

int64_t control_terminal(int terminal, uint32_t request, uintptr_t argument, bool may_stop) {
  std::optional<Interruption> stop;
  if (may_stop) stop.emplace(SIGTTOU);
  const Deadline deadline;
  const long result = shim::marked(SYS_ioctl, terminal, request, argument);
  return result == -EINTR ? -EAGAIN : result;
}

int64_t peek_at_pipe(int pipe, std::span<char> bytes) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return -errno;
  const os::Fd out(ends[0]);
  const os::Fd into(ends[1]);
  const long size = shim::marked(SYS_tee, pipe, into.get(), bytes.size(), SPLICE_F_NONBLOCK);
  return size <= 0 ? size : shim::marked(SYS_read, out.get(), bytes.data(), size);
}

}  // namespace keyspan::spread
