#pragma once

// For threads that are stopped under ptrace.

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <sys/user.h>

#include <cerrno>
#include <cstdint>

namespace keyspan::os {

// Results that the kernel acts on before a stopped thread returns to its program.
inline constexpr int64_t kRestartIfAsked = -512;        // ERESTARTSYS: EINTR if a handler lacks SA_RESTART
inline constexpr int64_t kRestartAlways = -513;         // ERESTARTNOINTR
inline constexpr int64_t kRestartUnlessHandled = -514;  // ERESTARTNOHAND: EINTR if a handler runs
inline constexpr int64_t kRestartByBlock = -516;        // ERESTART_RESTARTBLOCK, from a timed wait

constexpr bool is_restart(int64_t result) {
  return result >= kRestartUnlessHandled && result <= kRestartIfAsked;
}

// PTRACE_INTERRUPT and the freezer wake a sleeping thread as a signal would. Most calls then restart unseen,
// but a few, such as epoll_wait, fail with EINTR. This makes them restart too, and is true if it did.
inline bool restart_interrupted_call(pid_t thread) {
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread, 0, &registers) != 0) return false;
  const auto call = static_cast<int64_t>(registers.orig_rax);
  // close() has taken effect even when it fails.
  if (call < 0 || call == SYS_close || static_cast<int64_t>(registers.rax) != -EINTR) return false;
  registers.rax = kRestartUnlessHandled;
  return ptrace(PTRACE_SETREGS, thread, 0, &registers) == 0;
}

}  // namespace keyspan::os
