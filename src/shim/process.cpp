// Signals to other nodes, and the sharing of undo lists.

#include "shim/process.h"

#include <sched.h>
#include <sys/stat.h>

#include <cstdarg>

#include "shim/agent.h"
#include "shim/exchange.h"
#include "shim/next.h"
#include "shim/own_memory.h"

namespace keyspan::shim {
namespace {

using programs::Op;

KS_NEXT(clone, int(int (*)(void*), void*, int, void*, ...))

// Trying the kernel first would not do: the process that delivers a signal from another node bears the
// sender's pid for a moment, and would swallow the reply.
bool is_elsewhere(pid_t pid) {
  if (pid <= 1 || pid == raw(SYS_getpid)) return false;
  const SignalsBlocked blocked;
  const Seat* seat = take_seat(Need::Optional);
  return seat != nullptr && pid - seat->first_pid >= seat->pid_count;
}

}  // namespace

long send_signal(pid_t pid, int signal) {
  if (pid == kOutsideParent) {
    if (signal != 0) warn("this program's parent is outside the cluster, and cannot be sent a signal");
    return signal == 0 ? 0 : -EPERM;
  }
  if (is_elsewhere(pid)) return tell_agent({.op = Op::Kill, .id = pid, .number = signal});
  const long result = raw(SYS_kill, pid, signal);
  if (result == 0 && signal == SIGSTOP && pid > 1) tell_agent({.op = Op::Stopped, .id = pid});
  return result;
}

long queue_signal(pid_t pid, int signal, const siginfo_t* info) {
  if (!is_elsewhere(pid)) return raw(SYS_rt_sigqueueinfo, pid, signal, info);
  siginfo_t copy;
  if (!OwnMemory().read(reinterpret_cast<uintptr_t>(info), &copy, sizeof(copy))) return -EFAULT;
  if (copy.si_code != SI_QUEUE) return -EPERM;
  const auto value = reinterpret_cast<int64_t>(copy.si_value.sival_ptr);
  return tell_agent({.op = Op::Sigqueue, .id = pid, .number = signal, .value = value});
}

long unshare_from_others(int flags) {
  const long result = raw(SYS_unshare, flags);
  if (result == 0 && (flags & (CLONE_SYSVSEM | CLONE_NEWIPC)) != 0 && is_enrolled()) {
    // The folder has two links of its own, and one for each thread.
    if (struct stat threads{}; raw(SYS_stat, "/proc/self/task", &threads) == 0 && threads.st_nlink > 3)
      warn("a thread cannot leave its process's SEM_UNDO list; its adjustments last until the process ends");
    tell_agent({.op = Op::Unshare});
    const SignalsBlocked blocked;
    const Seat* seat = take_seat(Need::Optional);
    if (seat != nullptr) arm_exit_bell(*seat);
  }
  return result;
}

uint64_t clone_flags(const programs::SystemCall& call) {
  uint64_t flags = call.number == SYS_clone ? call.arguments[0] : 0;
  if (call.number == SYS_clone3) OwnMemory().read(call.arguments[0], &flags, sizeof(flags));
  return flags;
}

void announce_clone(unsigned long flags) {
  if ((flags & (CLONE_SYSVSEM | CLONE_THREAD)) == CLONE_SYSVSEM) tell_agent({.op = Op::Clone});
}

void settle(pid_t child, bool stopped) {
  tell_agent({.op = stopped ? Op::Stopped : Op::Reaped, .id = child});
}

KS_EXPORT int kill(pid_t pid, int signal) noexcept { return to_libc(send_signal(pid, signal)); }

KS_EXPORT pid_t getppid() noexcept {
  const pid_t parent = raw(SYS_getppid);
  return parent != 0 ? parent : kOutsideParent;
}

KS_EXPORT int sigqueue(pid_t pid, int signal, const sigval value) noexcept {
  siginfo_t info{.si_signo = signal, .si_code = SI_QUEUE};
  info.si_pid = raw(SYS_getpid);
  info.si_uid = raw(SYS_getuid);
  info.si_value = value;
  return to_libc(queue_signal(pid, signal, &info));
}

KS_EXPORT int unshare(int flags) noexcept { return to_libc(unshare_from_others(flags)); }

KS_EXPORT int clone(int (*start)(void*), void* stack, int flags, void* argument, ...) noexcept {
  va_list rest;
  va_start(rest, argument);
  void* parent_tid = va_arg(rest, void*);
  void* tls = va_arg(rest, void*);
  void* child_tid = va_arg(rest, void*);
  va_end(rest);
  announce_clone(flags);
  const int child = next_clone.get()(start, stack, flags, argument, parent_tid, tls, child_tid);
  if (child > 0) announce_clone(flags);
  return child;
}

}  // namespace keyspan::shim
