#include "tracer/concerns.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <linux/sched.h>
#include <sys/mman.h>

#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

constexpr int kLockPi2 = 13;  // FUTEX_LOCK_PI2

Concern concern_of_clone(uint64_t flags, bool may_have_segments) {
  const bool shares_undo = (flags & (CLONE_SYSVSEM | CLONE_THREAD)) == CLONE_SYSVSEM;
  const bool copies_segments = may_have_segments && (flags & CLONE_VM) == 0;
  return {.before = shares_undo, .after = shares_undo || copies_segments};
}

bool may_disturb_segments(pid_t thread, const programs::SystemCall& call) {
  const long* argument = call.arguments;
  switch (call.number) {
    case SYS_mmap:
      return (argument[3] & MAP_FIXED) != 0;
    case SYS_madvise:
      return argument[2] != MADV_DONTNEED && argument[2] != MADV_FREE;
    case SYS_munmap:
    case SYS_mremap:
    case SYS_mprotect:
    case SYS_pkey_mprotect:
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_munlock:
    case SYS_io_submit:
      return true;
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
      return is_direct(thread, argument[0]) || is_on_fuse(thread, argument[0]);
    case SYS_futex: {
      const int operation = argument[1] & FUTEX_CMD_MASK;
      const bool may_be_robust =
          (argument[1] & FUTEX_PRIVATE_FLAG) == 0 && (argument[2] & FUTEX_WAITERS) != 0;
      if (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET) return may_be_robust;
      return operation == FUTEX_LOCK_PI || operation == kLockPi2 || operation == FUTEX_WAIT_REQUEUE_PI;
    }
    default:
      return false;
  }
}

}  // namespace

bool opens_directly(const programs::SystemCall& call) {
  const long* argument = call.arguments;
  if (call.number == SYS_fcntl) return argument[1] == F_SETFL && (argument[2] & O_DIRECT) != 0;
  return (call.number == SYS_open || call.number == SYS_openat) &&
         (argument[call.number == SYS_open ? 1 : 2] & (O_DIRECT | O_WRONLY)) == O_DIRECT;
}

Concern concern_of(pid_t thread, const programs::SystemCall& call, bool may_have_segments) {
  switch (call.number) {
    case SYS_kill:
    case SYS_rt_sigqueueinfo:
      return {.before = static_cast<pid_t>(call.arguments[0]) > 1};
    case SYS_unshare:
    case SYS_process_vm_writev:
      return {.before = true};
    case SYS_execve:
    case SYS_execveat:
      return {.before = true, .after = true};
    case SYS_wait4:
    case SYS_waitid:
      return {.after = true};
    case SYS_fork:
      return concern_of_clone(0, may_have_segments);
    case SYS_clone:
      return concern_of_clone(call.arguments[0], may_have_segments);
    case SYS_clone3: {
      uint64_t flags = 0;
      peek(thread, call.arguments[0], &flags, sizeof(flags));
      return concern_of_clone(flags, may_have_segments);
    }
    default:
      return {.before = is_system_v(call.number) || (may_have_segments && may_disturb_segments(thread, call)),
              .after = call.number == SYS_read};
  }
}

bool has_news(pid_t thread, const programs::SystemCall& call, long result) {
  switch (call.number) {
    case SYS_execve:
    case SYS_execveat:
      return true;
    case SYS_waitid:
      return result == 0;
    case SYS_read:
      return result == 0 && is_pipe(thread, call.arguments[0]);
    default:
      return result > 0;
  }
}

}  // namespace keyspan::tracer
