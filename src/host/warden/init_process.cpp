// Pid 1 of the outer namespace. It limits and kills the programs, and keeps their ends unseen if the agent
// has died.

#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include "council/timing.h"
#include "os/event_loop.h"
#include "os/pidfd.h"
#include "os/spare_pids.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

// Makes a fork fail with EAGAIN before a node has more tasks than its range has pids. The inner namespace's
// pid_max cannot, since pids then wrap to 300. But every task takes a pid in this one too. The setting is the
// whole machine's before Linux 6.14, and is then left alone. A machine with hundreds of cores refuses a very
// low one, and has no limit.
void limit_tasks(const Control& control) {
  utsname system{};
  if (uname(&system) != 0 || strverscmp(system.release, "6.14") < 0) return;
  write_number(os::Fd(open(kPidMaxFile, O_WRONLY | O_CLOEXEC)).get(),
               os::kReservedPids + control.pids.count - kSparePids);
}

// When the last descriptor of a userfaultfd closes, its programs read zeros from absent pages. So init kills
// them before it lets go of the shared table. If it is killed itself, it lets go first. The anchor is one
// more holder for that, which the kernel kills last, because it goes through a namespace in the order of
// pids.
bool start_anchor(const pid_t& pid) {
  clone_args arguments{.flags = CLONE_FILES,
                       .exit_signal = SIGCHLD,
                       .set_tid = reinterpret_cast<uint64_t>(&pid),
                       .set_tid_size = 1};
  if (const long child = syscall(SYS_clone3, &arguments, sizeof arguments); child != 0) return child > 0;
  take_name("page-anchor");
  for (;;) pause();
}

// The shared table has the descriptors that hold calls and exits. A live agent lets those go itself. After a
// dead one, the council expels the node when its lease has ended.
void linger(const Control& control) {
  std::array<pollfd, 2> ends{{{control.reaper, POLLIN}, {control.agent, POLLIN}}};
  while (poll(ends.data(), ends.size(), -1) <= 0) continue;
  const Time expulsion = control.lease_end.load() + council::lease_margin(control.lease);
  os::has_ended(control.reaper,
                ceil<std::chrono::milliseconds>(std::max(expulsion - os::SystemClock().now(), 0ns)));
}

}  // namespace

void run_init(Control& control) {
  prctl(PR_SET_PDEATHSIG, kWakeInit);
  prctl(PR_SET_NAME, "keyspan-init");
  const sigset_t others = catch_wakers();

  limit_tasks(control);
  const pid_t anchor = own_pid_max() - 1;
  if (!start_anchor(anchor)) give_up(control, "cannot start the anchor");
  if (start_namespace(control, control.reaper) == 0) run_reaper(control);
  write_number(control.pid_cursor, os::kReservedPids);

  // From here to the kill, nothing needs a page that is not locked, new memory, or a lock that sleeps.
  stay_in_memory(control);
  std::array<pollfd, 4> guards{
      {{control.fence, POLLIN}, {control.warden, POLLIN}, {control.agent, POLLIN}, {control.reaper, POLLIN}}};
  while (!control.ending) {
    if (waitpid(anchor, nullptr, WNOHANG) == anchor && !start_anchor(anchor)) break;
    if (ppoll(guards.data(), guards.size(), nullptr, &others) > 0) break;
  }
  control.ending = true;
  syscall(SYS_kill, -1, SIGKILL);
  control.killed = true;
  linger(control);
  _exit(0);
}

}  // namespace keyspan::warden
