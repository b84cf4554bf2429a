#pragma once

// glibc 2.36 declares its pidfd functions without C linkage.

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <string_view>

namespace keyspan::os {

inline int open_pidfd(pid_t pid, int flags = 0) { return syscall(SYS_pidfd_open, pid, flags); }

inline int send_signal(int pidfd, int signal) {
  return syscall(SYS_pidfd_send_signal, pidfd, signal, nullptr, 0);
}

// Whether the process has ended, or does within `patience`.
inline bool has_ended(int pidfd, std::chrono::milliseconds patience = {}) {
  pollfd process{.fd = pidfd, .events = POLLIN};
  return poll(&process, 1, patience.count()) > 0;
}

enum class IfFull { Drop, Wait };

// Writes "keyspan: <text>" to the process's standard error, if it has one and that can be done.
void tell(int pidfd, std::string_view text, IfFull if_full);

// The same for a process that starts others. They would inherit the file, and wait for its server as they
// close it. So a thread with descriptors of its own does the writing.
void tell_apart(int pidfd, std::string_view text, IfFull if_full);

// The same for an event loop, which a slow file system must not hold up. The line is dropped if there is no
// room for it, or while an earlier one is still being written.
void tell_briefly(int pidfd, std::string_view text);

}  // namespace keyspan::os
