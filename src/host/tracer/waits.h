#pragma once

// The calls that fail with EINTR whenever their thread is woken, handler or none. A traced thread is woken by
// ignored signals too, so the tracer starts such a call again, and ends it when its first time-out is over.

#include <optional>

#include "abi/marshal.h"
#include "base/time.h"

namespace keyspan::tracer {

// Those that the filter reports. The others are calls on a socket with a time-out.
constexpr bool is_reported_wait(long number) {
  return number == SYS_epoll_wait || number == SYS_epoll_pwait || number == SYS_epoll_pwait2 ||
         number == SYS_rt_sigtimedwait || number == SYS_io_getevents;
}

struct Timeout {
  Duration length;
  long result = 0;  // of a call that has waited so long
};

// Empty if the call may wait for ever.
std::optional<Timeout> timeout_of(pid_t thread, const programs::SystemCall& call);

}  // namespace keyspan::tracer
