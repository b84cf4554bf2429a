// The freezer wakes sleeping threads as a signal would. Most calls then restart unseen, but a few, such as
// epoll_wait and sigtimedwait, fail with EINTR. A frozen thread has not seen its result yet, so it can be
// changed.

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <charconv>

#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

// The kernel's own ERESTARTNOHAND: start the call again, unless a handler runs, which makes it EINTR.
constexpr int64_t kRestartUnlessHandled = -514;

void restart_interrupted_call(pid_t thread) {
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread, 0, &registers) != 0) return;
  const auto call = static_cast<int64_t>(registers.orig_rax);
  // close() has taken effect even when it fails.
  if (call < 0 || call == SYS_close || static_cast<int64_t>(registers.rax) != -EINTR) return;
  registers.rax = kRestartUnlessHandled;
  ptrace(PTRACE_SETREGS, thread, 0, &registers);
}

}  // namespace

void hide_freeze(const Control& control) {
  for (const GroupSlot& group : control.groups) {
    if (group.freeze_file < 0) continue;
    for_each_line(group.directory, "cgroup.threads", [](std::string_view line) {
      pid_t thread = 0;
      std::from_chars(line.begin(), line.end(), thread);
      if (ptrace(PTRACE_SEIZE, thread, 0, 0) == 0) ptrace(PTRACE_INTERRUPT, thread, 0, 0);
    });
  }
  int status = 0;
  for (pid_t thread = 0; (thread = waitpid(-1, &status, __WALL)) > 0;) {
    if (!WIFSTOPPED(status)) continue;
    const bool for_signal = status >> 16 == 0;
    const bool only_frozen = !for_signal && WSTOPSIG(status) == SIGTRAP;  // SIGSTOP's own EINTR stays
    if (only_frozen) restart_interrupted_call(thread);
    ptrace(PTRACE_DETACH, thread, 0, for_signal ? WSTOPSIG(status) : 0);
  }
}

}  // namespace keyspan::warden
