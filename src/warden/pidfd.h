#pragma once

// glibc 2.36 declares its pidfd functions without C linkage.

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>

namespace keyspan::warden {

inline int open_pidfd(pid_t pid) { return syscall(SYS_pidfd_open, pid, 0); }

inline int send_signal(int pidfd, int signal) {
  return syscall(SYS_pidfd_send_signal, pidfd, signal, nullptr, 0);
}

// Whether the process has ended, or does within `patience`.
inline bool has_ended(int pidfd, std::chrono::milliseconds patience = {}) {
  pollfd process{.fd = pidfd, .events = POLLIN};
  return poll(&process, 1, patience.count()) > 0;
}

}  // namespace keyspan::warden
