#include "tracer/waits.h"

#include <sys/socket.h>
#include <sys/time.h>

#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr time_t kForEver = 100L * 365 * 24 * 3600;

std::optional<Timeout> given_at(pid_t thread, uint64_t address, long result) {
  timespec given{};
  if (address == 0 || !peek(thread, address, &given, sizeof(given)) || given.tv_sec > kForEver)
    return std::nullopt;
  return Timeout{seconds(given.tv_sec) + Duration(given.tv_nsec), result};
}

template <class Value>
Value option_of(const os::Fd& socket, int name) {
  Value value{};
  socklen_t size = sizeof(value);
  getsockopt(socket.get(), SOL_SOCKET, name, &value, &size);
  return value;
}

std::optional<Timeout> of_socket(pid_t thread, const programs::SystemCall& call, int name) {
  const os::Fd socket = copy_descriptor(thread, static_cast<int>(call.arguments[0]));
  const auto given = option_of<timeval>(socket, name);
  if (!timerisset(&given) || given.tv_sec > kForEver) return std::nullopt;
  const bool goes_on = call.number == SYS_connect && option_of<int>(socket, SO_DOMAIN) != AF_UNIX;
  return Timeout{seconds(given.tv_sec) + microseconds(given.tv_usec), goes_on ? -EINPROGRESS : -EAGAIN};
}

}  // namespace

std::optional<Timeout> timeout_of(pid_t thread, const programs::SystemCall& call) {
  const long* argument = call.arguments;
  switch (call.number) {
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      if (static_cast<int>(argument[3]) < 0) return std::nullopt;
      return Timeout{milliseconds(static_cast<int>(argument[3]))};
    case SYS_epoll_pwait2:
      return given_at(thread, argument[3], 0);
    case SYS_io_getevents:
      return given_at(thread, argument[4], 0);
    case SYS_rt_sigtimedwait:
      return given_at(thread, argument[2], -EAGAIN);
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_accept:
    case SYS_accept4:
      return of_socket(thread, call, SO_RCVTIMEO);
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_sendfile:
    case SYS_connect:
      return of_socket(thread, call, SO_SNDTIMEO);
    default:
      return std::nullopt;
  }
}

}  // namespace keyspan::tracer
