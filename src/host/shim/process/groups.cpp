#include "shim/process/groups.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "shim/files/forwarded.h"
#include "shim/process/process.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

KS_NEXT(ioctl, int(int, unsigned long, void*))

long outside_id(Circle circle, pid_t pid) {
  const SignalsBlocked blocked;  // a handler would interrupt the wait in the filter
  return persist(kOutsideIdCall, circle, pid);
}

long id_of(Circle circle, pid_t pid) {
  const long result = marked(circle == Circle::Group ? SYS_getpgid : SYS_getsid, pid);
  // Programs take ESRCH to mean that a process is dead. POSIX has EPERM for one in another session.
  if (result == -ESRCH && pid > 0 && send_signal(pid, 0) != -ESRCH) return -EPERM;
  return result == 0 ? outside_id(circle, pid) : result;
}

// Any other terminal that answers is the caller's own.
bool is_master(int terminal) {
  int number = 0;
  return marked(SYS_ioctl, terminal, TIOCGPTN, &number) == 0;
}

long ask_terminal(int terminal, uint32_t request, pid_t* id) {
  const long result = marked(SYS_ioctl, terminal, request, id);
  if (result != 0 || *id != 0 || is_master(terminal)) return result;
  const long outside = outside_id(request == TIOCGSID ? Circle::Session : Circle::Foreground, 0);
  if (failed(outside)) return outside;
  *id = outside;
  return 0;
}

// The standard descriptor whose terminal's foreground is the process's LedGroup. None in a pipeline, whose
// other members are in that group too.
std::optional<int> terminal_held_by(pid_t pid) {
  std::optional<int> held;
  for (int descriptor = 0; descriptor <= STDERR_FILENO && !held; ++descriptor) {
    pid_t foreground = 0;
    if (ask_terminal(descriptor, TIOCGPGRP, &foreground) == 0 && is_outside_id(foreground) &&
        foreground == outside_group_led_by(pid))
      held = descriptor;
  }
  for (int descriptor = 0; descriptor <= STDERR_FILENO && held; ++descriptor) {
    if (marked(SYS_fcntl, descriptor, F_GETPIPE_SZ) > 0) held.reset();
  }
  return held;
}

// In its own group, which they cannot leave with it.
bool has_children() {
  siginfo_t child{};
  return marked(SYS_waitid, P_PGID, 0, &child, WSTOPPED | WNOHANG | WNOWAIT, nullptr) == 0;
}

// The kernel cannot be told of an outside group, so a process can only stay in one. One that leaves its
// LedGroup for a group of its own would stay in it on Linux, so it takes the terminal along, unless its
// children need that. See enter/terminal.h.
long join_group(pid_t pid, pid_t group) {
  if ((is_outside_id(group) || may_have_spread()) && marked(SYS_getpgid, pid) == 0 &&
      outside_id(Circle::Group, pid) == group)
    return 0;
  const pid_t self = marked(SYS_getpid);
  const bool leads = (pid == 0 || pid == self) && (group == 0 || group == self) && marked(SYS_getppid) == 0;
  const std::optional<int> terminal = leads && !has_children() ? terminal_held_by(0) : std::nullopt;
  long result = -EINTR;  // a spread worker's filter holds it
  while (result == -EINTR) result = marked(SYS_setpgid, pid, group);
  if (result == 0 && terminal) {
    const SignalsBlocked blocked;  // SIGTTOU
    marked(SYS_ioctl, *terminal, TIOCSPGRP, &self);
  }
  return result;
}

// Likewise, a terminal can only stay with an outside group.
std::optional<long> give_terminal(int terminal, uintptr_t address) {
  pid_t group = 0;
  if (!OwnMemory().read(address, &group, sizeof(group)) || !is_outside_id(group)) return std::nullopt;
  pid_t foreground = 0;
  if (const long error = ask_terminal(terminal, TIOCGPGRP, &foreground); error != 0) return error;
  return foreground == group ? 0 : -EPERM;
}

std::optional<long> terminal_call(int terminal, uint32_t request, long address) {
  if (request == TIOCSPGRP) return give_terminal(terminal, address);
  if (request != TIOCGPGRP && request != TIOCGSID) return std::nullopt;
  return ask_terminal(terminal, request, reinterpret_cast<pid_t*>(address));
}

pid_t terminal_id(int terminal, uint32_t request) {
  pid_t id = 0;
  const long error = ask_terminal(terminal, request, &id);
  return to_libc(error != 0 ? error : id);
}

int control(int descriptor, unsigned long request, void* argument) {
  const std::optional<long> result = terminal_call(descriptor, request, reinterpret_cast<long>(argument));
  return result ? to_libc(*result) : forwarding(SYS_ioctl, next_ioctl.get(), descriptor, request, argument);
}

}  // namespace

bool is_own_outside(Circle circle, pid_t id) { return is_outside_id(id) && id_of(circle, 0) == id; }

std::optional<pid_t> outside_group_led_by(pid_t pid) {
  const long id = marked(SYS_getpgid, pid) == 0 ? outside_id(Circle::LedGroup, pid) : -ESRCH;
  return failed(id) ? std::nullopt : std::optional<pid_t>(id);
}

std::optional<pid_t> own_stand_in() {
  const long pid = outside_id(Circle::StandIn, 0);
  return failed(pid) ? std::nullopt : std::optional<pid_t>(pid);
}

programs::SystemCall wait_for_kernel(const programs::SystemCall& call) {
  return is_own_outside(Circle::Group, awaited_outside_group(call)) ? awaiting_own_group(call) : call;
}

std::optional<long> group_call(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  switch (call.number) {
    case SYS_getpgrp:
      return id_of(Circle::Group, 0);
    case SYS_getpgid:
      return id_of(Circle::Group, a);
    case SYS_getsid:
      return id_of(Circle::Session, a);
    case SYS_setpgid:
      return join_group(a, b);
    case SYS_ioctl:
      return terminal_call(a, b, c);
    default:
      return std::nullopt;
  }
}

KS_EXPORT pid_t getpgrp() noexcept { return to_libc(id_of(Circle::Group, 0)); }

KS_EXPORT pid_t getpgid(pid_t pid) noexcept { return to_libc(id_of(Circle::Group, pid)); }

KS_EXPORT pid_t getsid(pid_t pid) noexcept { return to_libc(id_of(Circle::Session, pid)); }

KS_EXPORT int setpgid(pid_t pid, pid_t group) noexcept { return to_libc(join_group(pid, group)); }

KS_EXPORT pid_t tcgetpgrp(int terminal) noexcept { return terminal_id(terminal, TIOCGPGRP); }

KS_EXPORT pid_t tcgetsid(int terminal) noexcept { return terminal_id(terminal, TIOCGSID); }

KS_EXPORT int tcsetpgrp(int terminal, pid_t group) noexcept { return control(terminal, TIOCSPGRP, &group); }

KS_EXPORT int replace_ioctl(int descriptor, unsigned long request, void* argument) asm("ioctl");

int replace_ioctl(int descriptor, unsigned long request, void* argument) {
  return control(descriptor, request, argument);
}

}  // namespace keyspan::shim
