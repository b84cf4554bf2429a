#include "warden/task_limit.h"

#include <sched.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <cstring>

#include "os/pidfd.h"
#include "os/spare_pids.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

// In the outer namespace, where init comes after the keeper and the starter.
constexpr pid_t kOuterInit = 3;

[[noreturn]] void give_up_clone(Control& control) {
  give_up(control, errno == EAGAIN
                       ? "cannot start init"
                       : "cannot make a pid namespace (raise the sysctl user.max_pid_namespaces)");
}

void await_end(int pidfd) {
  for (pollfd process{pidfd, POLLIN}; pidfd >= 0 && poll(&process, 1, -1) <= 0;) continue;
}

// The outer namespace's pid 1. Its end would kill the node's processes, so it waits for init's.
[[noreturn]] void run_keeper(int warden) {
  if (warden > 0) close_range(0, warden - 1, 0);
  close_range(warden + 1, ~0U, 0);
  take_name("task-limit");
  await_end(warden);
  await_end(os::open_pidfd(kOuterInit));
  _exit(0);
}

bool has_own_pid_max() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "6.14") >= 0;
}

// Runs in the outer namespace. A machine with hundreds of cores refuses a very low pid_max, and has no limit.
void limit_tasks(Control& control) {
  constexpr char kPidMax[] = "/proc/sys/kernel/pid_max";
  if (has_own_pid_max()) {
    write_number(os::Fd(open(kPidMax, O_WRONLY | O_CLOEXEC)).get(),
                 os::kReservedPids + control.pids.count - kSparePids);
  }
  for_each_line(AT_FDCWD, kPidMax, [&](std::string_view line) {
    std::from_chars(line.begin(), line.end(), control.outer_pid_max);
  });
}

// Only a process of the outer namespace can make one inside it, and its pid 1 cannot give the child away.
[[noreturn]] void run_starter(Control& control) {
  limit_tasks(control);
  int pidfd = -1;
  const pid_t init =
      clone_sharing_descriptors(CLONE_NEWPID | CLONE_PARENT | CLONE_INTO_CGROUP, pidfd, control.guards_group);
  if (init == 0) run_init(control);
  if (init < 0) give_up_clone(control);
  control.init = pidfd;
  write_number(control.pid_cursor, os::kReservedPids);
  _exit(0);
}

}  // namespace

void start_init(Control& control) {
  int keeper = -1;
  clone_args outer{.flags = CLONE_NEWPID | CLONE_PIDFD | CLONE_INTO_CGROUP,
                   .pidfd = reinterpret_cast<uint64_t>(&keeper),
                   .cgroup = static_cast<uint64_t>(control.guards_group)};
  const long made = syscall(SYS_clone3, &outer, sizeof outer);
  if (made == 0) run_keeper(control.warden);
  if (made < 0) give_up_clone(control);
  if (setns(os::Fd(keeper).get(), CLONE_NEWPID) != 0) give_up(control, "cannot enter a pid namespace");

  const long starter = syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0);
  if (starter == 0) run_starter(control);
  if (starter < 0) give_up_clone(control);
  waitpid(static_cast<pid_t>(starter), nullptr, __WALL);
  if (control.init < 0) _exit(1);
  if (setns(control.warden, CLONE_NEWPID) != 0) give_up(control, "cannot leave a pid namespace");
  const auto init = static_cast<pid_t>(proc_field("/proc/self/fdinfo/", control.init, "", "Pid:", 10));
  if (init == 0) give_up(control, "cannot find init");
  control.init_pid = init;
}

}  // namespace keyspan::warden
