// The freezer wakes sleeping threads as a signal would. Most calls then restart unseen, but a few, such as
// epoll_wait and sigtimedwait, fail with EINTR. A frozen thread has not seen its result yet, so it can be
// changed.

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <charconv>

#include "os/ptrace.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {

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
    if (only_frozen) os::restart_interrupted_call(thread);
    ptrace(PTRACE_DETACH, thread, 0, for_signal ? WSTOPSIG(status) : 0);
  }
}

}  // namespace keyspan::warden
