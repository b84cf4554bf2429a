#include "shim/signals/timed_waits.h"

#include <algorithm>

#include "shim/files/forwarded.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(epoll_wait, int(int, void*, int, int))
KS_NEXT(epoll_pwait, int(int, void*, int, int, const sigset_t*))
KS_NEXT(epoll_pwait2, int(int, void*, int, const timespec*, const sigset_t*))
KS_NEXT(sigtimedwait, int(const sigset_t*, siginfo_t*, const timespec*))

constexpr int64_t kSecond = 1'000'000'000;
constexpr int64_t kMillisecond = 1'000'000;

bool can_sleep_and_end(int milliseconds) { return milliseconds > 0; }
bool can_sleep_and_end(const timespec* timeout) { return timeout != nullptr; }

int rest_of(int milliseconds, int64_t passed, timespec&) {
  return static_cast<int>(std::max<int64_t>(milliseconds - passed / kMillisecond, 0));
}

// The kernel has found `timeout` valid.
const timespec* rest_of(const timespec* timeout, int64_t passed, timespec& rest) {
  rest = {timeout->tv_sec - passed / kSecond, timeout->tv_nsec - passed % kSecond};
  if (rest.tv_nsec < 0) rest = {rest.tv_sec - 1, rest.tv_nsec + kSecond};
  if (rest.tv_sec < 0) rest = {};
  return &rest;
}

template <class Timeout, class Wait>
int keep_deadline(const void* buffer, const Timeout whole, Wait wait) {
  // Reading the clock can take a system call, which a program's own filter may forbid.
  if (!can_sleep_and_end(whole) || may_have_own_filter()) return wait(whole);
  const int64_t began = monotonic_nanoseconds();
  const int error = errno;
  volatile WaitMark mark{};
  timespec rest{};
  for (Timeout left = whole;; left = rest_of(whole, monotonic_nanoseconds() - began, rest)) {
    mark.tv_sec = wait_mark(reinterpret_cast<uintptr_t>(&mark), reinterpret_cast<uintptr_t>(buffer));
    const int result = wait(left);
    const bool was_cut = mark.tv_sec == 0;
    mark.tv_sec = 0;
    if (!was_cut || result > 0 || (result < 0 && errno != EAGAIN)) return result;
    errno = error;
  }
}

}  // namespace

KS_REPLACE_FOR_LIBC(int, epoll_wait, "2.3.2", int poller, void* events, int most, int timeout) {
  catch_up_with_pipes();
  return keep_deadline(events, timeout,
                       [=](int left) { return next_epoll_wait.get()(poller, events, most, left); });
}

KS_REPLACE_FOR_LIBC(int, epoll_pwait, "2.6", int poller, void* events, int most, int timeout,
                    const sigset_t* mask) {
  catch_up_with_pipes();
  return keep_deadline(events, timeout,
                       [=](int left) { return next_epoll_pwait.get()(poller, events, most, left, mask); });
}

KS_REPLACE_FOR_LIBC(int, epoll_pwait2, "2.35", int poller, void* events, int most, const timespec* timeout,
                    const sigset_t* mask) {
  catch_up_with_pipes();
  return keep_deadline(events, timeout, [=](const timespec* left) {
    return next_epoll_pwait2.get()(poller, events, most, left, mask);
  });
}

KS_REPLACE_FOR_LIBC(int, sigtimedwait, "2.2.5", const sigset_t* set, siginfo_t* info,
                    const timespec* timeout) {
  return keep_deadline(set, timeout,
                       [=](const timespec* left) { return next_sigtimedwait.get()(set, info, left); });
}

}  // namespace keyspan::shim
