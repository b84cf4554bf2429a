#include "tracer/concerns.h"

#include <linux/futex.h>
#include <linux/sched.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "shim/locks/file_locks.h"
#include "shim/locks/futexes.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/lock_files.h"
#include "shim/locks/named_semaphores.h"
#include "shim/locks/segment_locks.h"
#include "shim/memory/segment.h"
#include "shim/proc/absence.h"
#include "shim/proc/scheduling.h"
#include "shim/process/forks.h"
#include "shim/process/groups.h"
#include "tracer/direct_io.h"
#include "tracer/guest.h"
#include "tracer/paths.h"
#include "tracer/process.h"
#include "tracer/waits.h"
#include "warden/transfer.h"

namespace keyspan::tracer {
namespace {

bool may_have_segments(pid_t thread, const Space* space) {
  return space != nullptr ? space->may_have_segments(thread) : has_segment(thread);
}

// Whether shim::prepare_for_thread or prepare_for_child has work to do. The preloaded shim needs no telling.
bool lacks_exit_word(pid_t thread, uint64_t flags, const Space* space) {
  if (space == nullptr || !space->is_resident()) return false;
  const bool is_first = tgkill(thread, thread, 0) == 0;
  if (is_first != ((flags & CLONE_THREAD) != 0)) return false;
  const robust_list_head* head = nullptr;
  size_t size = 0;
  if (is_first) syscall(SYS_get_robust_list, thread, &head, &size);
  return head == nullptr && !warden::has_own_filter(thread);
}

Concern concern_of_clone(pid_t thread, uint64_t flags, const Space* space) {
  const bool shares_undo = (flags & (CLONE_SYSVSEM | CLONE_THREAD)) == CLONE_SYSVSEM;
  const bool is_process = (flags & CLONE_THREAD) == 0;
  const bool announces = shim::announces_exit(flags);
  const bool uses_segments = (is_process || announces) && may_have_segments(thread, space);
  const bool hides = shim::makes_hidden_lodger(flags) && !warden::has_own_filter(thread);
  return {.before = shares_undo || (uses_segments && announces) || lacks_exit_word(thread, flags, space),
          .after = shares_undo || (uses_segments && is_process) || hides,
          .lodges_child = (uses_segments && shim::makes_lodger(flags)) || hides};
}

// A thread's robust list gives the layout of its libc's mutexes. glibc registers one whether or not it has a
// use for it. musl asks first if the mutex is robust.
bool may_hide_robust_mutexes(pid_t thread, uint64_t list, const Space& space) {
  constexpr long kMuslOffset = -28;
  robust_list_head head{};
  if (!peek(thread, list, &head, sizeof(head)) || head.futex_offset == kMuslOffset) return false;
  return head.futex_offset != shim::kGlibcsRobustOffset || space.may_set_robust_unseen();
}

bool makes_code(const programs::SystemCall& call) {
  return (call.number == SYS_mmap || call.number == SYS_mprotect || call.number == SYS_pkey_mprotect) &&
         (call.arguments[2] & PROT_EXEC) != 0;
}

// The preloaded shim sees these for itself.
bool may_map_local_lock(const programs::SystemCall& call, const Space* space) {
  return call.number == SYS_mmap && shim::shares_file(call.arguments[2], call.arguments[3]) &&
         space != nullptr && space->is_resident();
}

// A static program's semaphores are its machine's own.
bool may_name_semaphore(pid_t thread, const programs::SystemCall& call, const Space* space) {
  constexpr std::string_view kPrefix = shim::kSemaphoreFolder;
  std::array<char, kPrefix.size()> start{};
  const uintptr_t path = shim::semaphore_path(call);
  return path != 0 && space != nullptr && space->is_resident() &&
         peek(thread, path, start.data(), start.size()) && std::ranges::equal(start, kPrefix) &&
         has_loader(thread) && variable_of(thread, "KEYSPAN_LOCKS") != "local";
}

bool opens_file(long number) {
  return number == SYS_open || number == SYS_openat || number == SYS_openat2 || number == SYS_creat;
}

// See shim/files/network_files.h.
bool follows_files(pid_t thread, const programs::SystemCall& call, const Space* space) {
  return opens_file(call.number) && space != nullptr && space->entry() != 0 && space->uses_system_v() &&
         !warden::has_own_filter(thread);
}

// See shim/locks/split_locks.h. The preloaded shim sees such calls for itself.
bool may_split_locks(pid_t thread, const Space* space) {
  return space != nullptr && space->is_resident() && space->uses_system_v() &&
         !warden::has_own_filter(thread);
}

bool may_make_lock_file(pid_t thread, const programs::SystemCall& call, const Space* space) {
  return shim::exclusively_created(call) != 0 && may_split_locks(thread, space);
}

bool may_remove_lock_file(pid_t thread, const Space* space) {
  return space != nullptr && space->has_created && may_split_locks(thread, space);
}

bool may_disturb_segments(const programs::SystemCall& call) {
  const long* argument = call.arguments;
  switch (call.number) {
    case SYS_mmap:
      return (argument[3] & MAP_FIXED) != 0;
    case SYS_madvise:
      return argument[2] != MADV_DONTNEED && argument[2] != MADV_FREE;
    case SYS_process_madvise:
    case SYS_munmap:
    case SYS_mremap:
    case SYS_mprotect:
    case SYS_pkey_mprotect:
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_munlock:
    case SYS_mbind:
    case SYS_remap_file_pages:
    case shim::kSetHomeNodeCall:
    case shim::kSealCall:
      return true;
    default:
      return shim::may_reach_other_nodes(call);
  }
}

bool is_zero_copy_send(const programs::SystemCall& call) {
  if (call.number != SYS_sendto && call.number != SYS_sendmsg && call.number != SYS_sendmmsg) return false;
  return (call.arguments[call.number == SYS_sendmsg ? 2 : 3] & MSG_ZEROCOPY) != 0;
}

// The shim must hear of one, even before there is a segment, since the process is then never silent.
bool is_first_loan(pid_t thread, const Space* space) {
  return space == nullptr ||
         (!space->has_lent && (space->uses_system_v() || !warden::has_own_filter(thread)));
}

// See shim::through_copy. The filter reports only `read`, and the runner sends the others back for review.
bool may_need_copy(pid_t thread, const programs::SystemCall& call, const Space* space) {
  const bool has_list = call.number == SYS_readv || call.number == SYS_writev;
  return Guest::is_transfer(call) && has_forwarded_files() && space != nullptr &&
         space->may_have_segments(thread) && may_be_forwarded(thread, static_cast<int>(call.arguments[0])) &&
         (has_list || has_segment(thread, call.arguments[1], call.arguments[2]));
}

// See shim/files/local_output.h.
bool opens_guests_output(pid_t thread, const programs::SystemCall& call) {
  if (own_guest() == nullptr || (call.number != SYS_open && call.number != SYS_openat)) return false;
  return (call.arguments[call.number == SYS_open ? 1 : 2] & O_ACCMODE) != O_RDONLY &&
         !warden::has_own_filter(thread);
}

}  // namespace

bool lends_memory(const programs::SystemCall& call) {
  return call.number == SYS_vmsplice || is_zero_copy_send(call);
}

Concern concern_of(pid_t thread, const programs::SystemCall& call, const Space* space) {
  if (own_guest() != nullptr && own_guest()->needs_shim(thread, call)) return {.before = true};
  // Only a stop at its entry tells an open that slept from one that waited in the filter.
  if (shim::looks_at_path(call.number))
    return {.before = may_name_semaphore(thread, call, space),
            .after = !is_plain_look(thread, call, space != nullptr) ||
                     may_make_lock_file(thread, call, space) ||
                     (space != nullptr && opens_guests_output(thread, call)) ||
                     (follows_files(thread, call, space) && may_open_network_file(thread, call))};
  if (shim::is_about_scheduling(call.number)) return {.after = shim::scheduled_process(call) > 0};
  // A thread in a System V call can take the signal that woke this one, which would then not stop.
  if (is_reported_wait(call.number)) {
    if (space == nullptr || !space->is_shared() || !space->uses_system_v()) return {};
    const std::optional<Timeout> timeout = timeout_of(thread, call);
    return {.after = !timeout || timeout->length > Duration::zero()};
  }
  if (may_need_copy(thread, call, space)) return {.before = true};
  if (space != nullptr && is_direct_transfer(thread, call, *space)) return {.before = true};
  if (space != nullptr && space->has_moved_forwarded && Guest::is_at_offset(call)) return {.after = true};
  if (lends_memory(call) && is_first_loan(thread, space)) return {.before = true};
  if (is_zero_copy_send(call)) {
    return {.before =
                may_have_segments(thread, space) &&
                (call.number != SYS_sendto || has_segment(thread, call.arguments[1], call.arguments[2]))};
  }
  if (shim::is_plain_wait(call)) {
    const bool matters =
        space != nullptr ? space->may_have_segments(thread) : has_segment(thread, call.arguments[0], 1);
    return {.before = matters && shim::may_reach_other_nodes(call), .futex_wait = matters};
  }
  switch (call.number) {
    case SYS_read:
      if (space == nullptr || !space->uses_system_v()) return {};
      return {.after = is_pipe(thread, call.arguments[0]) || is_state_file(thread, call.arguments[0])};
    case SYS_stat:
    case SYS_lstat:
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_statx:
      return {.before = true};
    case SYS_kill:
      return {.before = static_cast<pid_t>(call.arguments[0]) != 0};
    case SYS_tgkill:
      return {.before = static_cast<int>(call.arguments[2]) == 0};
    case SYS_setpgid:
      return {.before = shim::is_outside_id(call.arguments[1])};
    case SYS_ioctl: {
      const uint32_t request = call.arguments[1];
      return {.before = request == TIOCGPGRP || request == TIOCSPGRP || request == TIOCGSID};
    }
    case SYS_pidfd_open:
    case SYS_pidfd_send_signal:
    case SYS_getpgrp:
    case SYS_getpgid:
    case SYS_getsid:
    case SYS_rt_sigqueueinfo:
    case SYS_unshare:
    case shim::kSetRobustCall:
      return {.before = true};
    case SYS_dup2:
    case SYS_dup3:
      return {.before = space != nullptr && space->is_resident() &&
                        (space->uses_system_v() || call.arguments[1] == STDERR_FILENO)};
    case SYS_creat:
    case SYS_openat2:
      return {.after = follows_files(thread, call, space)};
    case SYS_link:
      return {.before = may_name_semaphore(thread, call, space), .after = may_split_locks(thread, space)};
    case SYS_mkdir:
    case SYS_mkdirat:
    case SYS_mq_open:
      return {.after = may_split_locks(thread, space)};
    case SYS_getdents64:
      return {.after = space != nullptr && space->uses_system_v() &&
                       is_proc_folder(thread, static_cast<int>(call.arguments[0])) &&
                       !warden::has_own_filter(thread)};
    case SYS_rmdir:
      return {.before = may_remove_lock_file(thread, space)};
    case SYS_unlink:
    case SYS_unlinkat:
      if (may_remove_lock_file(thread, space)) return {.before = true};
      return {.before = space != nullptr && space->is_resident() && may_remove_semaphore(thread, call) &&
                        variable_of(thread, "KEYSPAN_LOCKS") != "local" &&
                        (!warden::has_own_filter(thread) || may_name_semaphore(thread, call, space))};
    case SYS_flock:
    case SYS_fcntl: {  // the preloaded shim sees these for itself
      if (!shim::takes_file_lock(call) || space == nullptr || !space->is_resident()) return {};
      struct flock lock{.l_type = F_WRLCK};
      if (call.number == SYS_fcntl) peek(thread, call.arguments[2], &lock, sizeof(lock));
      return {.after = shim::may_be_mutex(call, lock)};
    }
    case SYS_vmsplice:
      return {.before = may_have_segments(thread, space)};
    case SYS_get_robust_list:
      return {.before = space != nullptr && space->is_resident()};
    case SYS_set_robust_list:
      if (space == nullptr || !space->is_resident()) return {};
      // glibc's fork empties the child's list, so only now can the child get an exit word.
      return {.before = may_hide_robust_mutexes(thread, call.arguments[0], *space),
              .after = tgkill(thread, thread, 0) == 0 && may_have_segments(thread, space) &&
                       !warden::has_own_filter(thread)};
    case SYS_execve:
    case SYS_execveat:
      // A program that the shim has never run in has nothing to announce, and its filter may forbid a visit.
      if (space != nullptr && space->entry() == 0 && warden::has_own_filter(thread)) return {};
      return {.before = true, .after = true};
    case SYS_wait4:
    case SYS_waitid:
      return {.after = true};
    case SYS_fork:
      return concern_of_clone(thread, 0, space);
    case SYS_vfork:
      return concern_of_clone(thread, CLONE_VM | CLONE_VFORK, space);
    case SYS_clone:
      return concern_of_clone(thread, call.arguments[0], space);
    case SYS_clone3: {
      uint64_t flags = 0;
      peek(thread, call.arguments[0], &flags, sizeof(flags));
      return concern_of_clone(thread, flags, space);
    }
    default:
      return {.before = is_system_v(call.number) || makes_code(call) || may_map_local_lock(call, space) ||
                        (may_disturb_segments(call) && may_have_segments(thread, space))};
  }
}

bool involves_segment(pid_t thread, const programs::SystemCall& call) {
  const long* argument = call.arguments;
  if (call.number == SYS_futex) {
    return shim::may_reach_other_nodes(call) &&
           (has_segment(thread, argument[0], 1) || has_segment(thread, argument[4], 1));
  }
  const bool has_range =
      may_disturb_segments(call) && !shim::may_reach_other_nodes(call) && !makes_code(call);
  if (has_range && call.number != SYS_mremap) return has_segment(thread, argument[0], argument[1]);
  const bool forks = call.number == SYS_fork || call.number == SYS_clone || call.number == SYS_clone3;
  return (forks || makes_code(call) || may_disturb_segments(call)) && has_segment(thread);
}

bool may_sleep(pid_t thread, const programs::SystemCall& call) {
  if (call.number == SYS_read || call.number == SYS_readv || call.number == SYS_preadv2)
    return may_block(thread, call.arguments[0], POLLIN);
  if (shim::awaits_file_lock(call) || lends_memory(call)) return true;
  const int operation = call.arguments[1] & FUTEX_CMD_MASK;
  return call.number == SYS_futex ? operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET
                                  : call.number == shim::kFutexWaitv || call.number == shim::kFutexWait;
}

bool has_news(pid_t thread, const programs::SystemCall& call, long result) {
  if (shim::exclusively_created(call) != 0 && (result >= 0 || result == -EEXIST) &&
      !warden::has_own_filter(thread))
    return true;
  if (opens_file(call.number) && result >= 0 && may_need_review(thread, static_cast<int>(result)) &&
      !warden::has_own_filter(thread))
    return true;
  if (result >= 0 && opens_guests_output(thread, call)) return true;
  if (shim::looks_at_path(call.number))
    return result == -ENOENT ||
           (shim::may_be_mistaken(std::max(-result, 0L)) && may_find_stand_in(thread, call));
  if (shim::is_about_scheduling(call.number)) {
    return result == -ESRCH || (!shim::names_group(call) && !warden::has_own_filter(thread) &&
                                may_be_relay(thread, std::to_string(shim::scheduled_process(call))));
  }
  if (is_reported_wait(call.number) || Guest::is_at_offset(call)) return false;
  switch (call.number) {
    case SYS_execve:
    case SYS_execveat:
      return true;
    case SYS_wait4:
    case SYS_waitid:  // the child's exit may have closed forwarded files
      return (result > 0 || (result == 0 && call.number == SYS_waitid)) && has_forwarded_files() &&
             !warden::has_own_filter(thread);
    case SYS_creat:
    case SYS_openat2:
      return false;
    case SYS_flock:
    case SYS_fcntl:
    case SYS_set_robust_list:
    case SYS_getdents64:
      return result == 0;
    case SYS_read:
      return result > 0 && is_state_file(thread, call.arguments[0]);
    default:
      return result > 0;
  }
}

}  // namespace keyspan::tracer
