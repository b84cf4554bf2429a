#include "tracer/routes.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <linux/sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>

#include "abi/entry_protocol.h"
#include "shim/locks/futexes.h"
#include "shim/locks/segment_locks.h"
#include "shim/memory/foreign_code.h"
#include "shim/memory/segment.h"
#include "shim/process/groups.h"
#include "shim/runtime/questions.h"

namespace keyspan::tracer {
namespace {

constexpr uint32_t kAll = ~0U;

// System V's calls, and others that are rare and that libc seldom makes past the shim.
constexpr Route kFromAnywhere[] = {
    {SYS_semget},
    {SYS_semop},
    {SYS_semtimedop},
    {SYS_semctl},
    {SYS_msgget},
    {SYS_msgsnd},
    {SYS_msgrcv},
    {SYS_msgctl},
    {SYS_shmget},
    {SYS_shmat},
    {SYS_shmdt},
    {SYS_shmctl},
    {SYS_arch_prctl, {{0, kAll, ARCH_SET_FS}}},
    {SYS_kill},
    {SYS_rt_sigqueueinfo},
    {SYS_getppid},
    {SYS_prctl, {{0, kAll, PR_SET_CHILD_SUBREAPER}}},
    {SYS_unshare, {{0, CLONE_SYSVSEM, CLONE_SYSVSEM}}},
    {SYS_unshare, {{0, CLONE_NEWIPC, CLONE_NEWIPC}}},
    {SYS_clone, {{0, CLONE_SYSVSEM | CLONE_THREAD, CLONE_SYSVSEM}}},
    {SYS_madvise, {{2, kAll, MADV_REMOVE}}},
    {SYS_process_madvise, {{3, kAll, MADV_REMOVE}}},
    {SYS_remap_file_pages},
    {shim::kSetRobustCall},
    {shim::kInspectCall},
    {shim::kFollowCall},
    {shim::kOutsideIdCall},
    {SYS_futex, {{2, kAll, shim::kQuestionSize}, {1, kAll, FUTEX_WAKE_PRIVATE}}},
};

constexpr Route kFromExecutables[] = {
    {SYS_execve},
    {SYS_execveat},
    {SYS_wait4},
    {SYS_waitid},
    {SYS_pidfd_open},
    {SYS_pidfd_send_signal, {{1, kAll, SIGKILL}}},
    {SYS_tgkill, {{2, kAll, 0}}},  // runtimes send their own threads other signals all the time
    {SYS_getpriority},
    {SYS_setpriority},
    {SYS_sched_getscheduler},
    {SYS_sched_getparam},
    {SYS_sched_getaffinity},
    {SYS_sched_setaffinity},
    {SYS_sched_setscheduler},
    {SYS_sched_setparam},
    {SYS_sched_getattr},
    {SYS_sched_setattr},
    {SYS_sched_rr_get_interval},
    {SYS_ioprio_get},
    {SYS_ioprio_set},
    {SYS_migrate_pages},
    {SYS_move_pages},
    {SYS_prlimit64},
    {SYS_getpgid},
    {SYS_getsid},
    {SYS_getpgrp},
    {SYS_setpgid, {{1, shim::kOutsideIdMask, shim::kFirstOutsideId}}},
    {SYS_ioctl, {{1, kAll, TIOCGPGRP}}},
    {SYS_ioctl, {{1, kAll, TIOCSPGRP}}},
    {SYS_ioctl, {{1, kAll, TIOCGSID}}},
    {SYS_fork},
    {SYS_vfork},
    {SYS_clone},
    {SYS_clone3},
    {SYS_stat},
    {SYS_lstat},
    {SYS_fstat},
    {SYS_newfstatat},
    {SYS_statx},
    {SYS_open},
    {SYS_openat},
    {SYS_access},
    {SYS_faccessat},
    {SYS_faccessat2},
    {SYS_readlink},
    {SYS_readlinkat},
    {SYS_chdir},
    {SYS_unlink},
    {SYS_unlinkat},
    {SYS_mkdir},
    {SYS_mkdirat},
    {SYS_rmdir},
    {SYS_link},
    {SYS_mq_open},
    {SYS_getdents64},
    {SYS_mmap, {{3, MAP_FIXED, MAP_FIXED}}},
    {SYS_mmap, {{2, PROT_EXEC, PROT_EXEC}}},
    {SYS_mmap, {{3, MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED}, {2, PROT_WRITE, PROT_WRITE}}},
    {SYS_munmap},
    {SYS_mremap},
    {SYS_mprotect},
    {SYS_pkey_mprotect},
    {SYS_madvise},
    {SYS_process_madvise},
    {SYS_mlock},
    {SYS_mlock2},
    {SYS_munlock},
    {SYS_mbind},
    {shim::kSetHomeNodeCall},
    {shim::kSealCall},
    {SYS_epoll_wait},
    {SYS_epoll_pwait},
    {SYS_epoll_pwait2},
    {SYS_rt_sigtimedwait},
    {SYS_io_getevents},
    {SYS_setsockopt, {{1, kAll, SOL_SOCKET}, {2, kAll, SO_RCVTIMEO}}},
    {SYS_setsockopt, {{1, kAll, SOL_SOCKET}, {2, kAll, SO_SNDTIMEO}}},
    {SYS_dup2},
    {SYS_dup3},
    {SYS_flock, {{1, kAll, LOCK_EX}}},
    {SYS_flock, {{1, kAll, LOCK_EX | LOCK_NB}}},
    {SYS_fcntl, {{1, kAll, F_SETLK}}},
    {SYS_fcntl, {{1, kAll, F_OFD_SETLK}}},
    {SYS_fcntl, {{1, kAll, F_SETLKW}}},
    {SYS_fcntl, {{1, kAll, F_OFD_SETLKW}}},
    {SYS_fcntl, {{1, kAll, F_SETFL}, {2, O_DIRECT, O_DIRECT}}},
    {SYS_openat2},
    {SYS_creat},
    {SYS_read},
    {SYS_vmsplice},
    {SYS_sendto, {{3, MSG_ZEROCOPY, MSG_ZEROCOPY}}},
    {SYS_sendmsg, {{2, MSG_ZEROCOPY, MSG_ZEROCOPY}}},
    {SYS_sendmmsg, {{3, MSG_ZEROCOPY, MSG_ZEROCOPY}}},
    {SYS_get_robust_list},
    {SYS_set_robust_list},
    {SYS_futex, {{1, FUTEX_PRIVATE_FLAG, 0}}},
    {shim::kFutexWaitv},
    {shim::kFutexWake},
    {shim::kFutexWait},
    {shim::kFutexRequeue},
};

}  // namespace

std::span<const Route> routes_from_anywhere() { return kFromAnywhere; }
std::span<const Route> routes_from_executables() { return kFromExecutables; }

bool is_routed(const programs::SystemCall& call, uint64_t address) {
  const auto holds = [&](const Route::Test& test) {
    return (call.arguments[test.argument] & test.mask) == test.value;
  };
  const auto takes = [&](const Route& route) {
    return route.call == call.number && std::ranges::all_of(route.tests, holds);
  };
  return static_cast<uint64_t>(call.arguments[5]) != warden::mark_of(address) &&
         (std::ranges::any_of(kFromAnywhere, takes) ||
          (is_in_executable(address) && std::ranges::any_of(kFromExecutables, takes)));
}

}  // namespace keyspan::tracer
