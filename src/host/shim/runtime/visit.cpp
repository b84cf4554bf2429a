#include "shim/runtime/visit.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <utility>

#include "shim/files/forwarded.h"
#include "shim/files/ftok.h"
#include "shim/files/network_files.h"
#include "shim/ipc/calls.h"
#include "shim/ipc/exchange.h"
#include "shim/locks/file_locks.h"
#include "shim/locks/futexes.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/lock_files.h"
#include "shim/locks/named_semaphores.h"
#include "shim/locks/segment_locks.h"
#include "shim/memory/segment.h"
#include "shim/memory/vectored_io.h"
#include "shim/memory/views.h"
#include "shim/proc/absence.h"
#include "shim/proc/handles.h"
#include "shim/proc/scheduling.h"
#include "shim/proc/space_listing.h"
#include "shim/proc/states.h"
#include "shim/process/exit_word.h"
#include "shim/process/forks.h"
#include "shim/process/groups.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/questions.h"
#include "shim/signals/latches.h"
#include "shim/signals/late_timers.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using programs::SystemCall;

// A traced program can run a loader of its own, as Valgrind does. Two shims would take each other's slots.
bool maps_second_shim(const SystemCall& call) {
  if (call.number != SYS_mmap || (call.arguments[2] & PROT_EXEC) == 0) return false;
  struct stat mapped{};
  struct stat shim{};
  return marked(SYS_fstat, call.arguments[4], &mapped) == 0 &&
         marked(SYS_stat, warden::kShimPath, &shim) == 0 && mapped.st_dev == shim.st_dev &&
         mapped.st_ino == shim.st_ino;
}

std::optional<long> before(Visit& visit) {
  const SystemCall& call = visit.call;
  const auto& [a, b, c, d, e, f] = call.arguments;
  if (programs::is_marshalled(call.number)) return perform(call, &visit);
  if (visit.for_ftok && (call.number == SYS_stat || (static_cast<int>(a) == AT_FDCWD && d == 0))) {
    const auto [path, file] = call.number == SYS_stat ? std::pair(a, b) : std::pair(b, c);
    return stat_for_ftok(reinterpret_cast<const char*>(path), *reinterpret_cast<struct stat*>(file));
  }
  if (const std::optional<long> result = stat_call(call)) return result;
  if (const std::optional<long> result = forwarded_call(call)) return result;
  if (const std::optional<long> result = visit_through_copy(visit)) return result;
  if (const std::optional<long> result = group_call(call)) return result;
  if (maps_second_shim(call)) return -EPERM;
  switch (call.number) {
    case SYS_pidfd_send_signal:
      return send_signal_by_handle(a, b, reinterpret_cast<const siginfo_t*>(c), d);
    case SYS_kill:
      return send_signal(a, b);
    case SYS_rt_sigqueueinfo:
      return queue_signal(a, b, reinterpret_cast<const siginfo_t*>(c));
    case SYS_tgkill:
    case SYS_pidfd_open:
      return call_targets_kernel(call);
    case SYS_unshare:
      return unshare_from_others(a);
    case SYS_execve:
    case SYS_execveat:
      if (visit.has_own_filter) note_own_filter();
      announce_exec(true);
      if (visit.lost_preload && !visit.has_own_filter) leave_with_shim(visit);
      return std::nullopt;
    case SYS_fork:
    case SYS_vfork:
    case SYS_clone:
    case SYS_clone3:
      if (!allows_clone(call)) return -EINVAL;
      if (!has_own_filter())
        (clone_flags(call) & CLONE_THREAD) != 0 ? prepare_for_thread() : prepare_for_child();
      announce_clone(clone_flags(call));
      return std::nullopt;
    case SYS_dup2:
    case SYS_dup3:
      return duplicate(call);
    case SYS_open:
    case SYS_openat:
    case SYS_link:
      return semaphore_file_call(call);
    case SYS_unlink:
    case SYS_unlinkat:
      if (const std::optional<long> result = review_removal(call, visit.may_be_musls)) return result;
      [[fallthrough]];
    case SYS_rmdir:
      return remove_lock_file(call);
    case kSetRobustCall:
      return set_robust(a);
    case SYS_get_robust_list:  // by which musl asks whether it may make such a mutex
      return a != 0 || allows_robust_mutexes() ? std::nullopt : std::optional(-ENOTSUP);
    case SYS_set_robust_list:
      return allows_robust_list(a) ? std::nullopt : std::optional(-ENOTSUP);
    case SYS_write:
    case SYS_pwrite64:
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_io_submit:
    case SYS_vmsplice:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return vectored_io(call);
    case SYS_shmat:
      return allows_segments() ? attach_segment(a, reinterpret_cast<void*>(b), c) : -ENOTSUP;
    default:
      if (const std::optional<long> result = segment_futex(call)) return result;
      if (is_plain_wait(call)) view_of_word(a);  // the tracer makes the wait on it
      if (long result = 0; segment_syscall(call.number, call.arguments, result)) return result;
      return std::nullopt;
  }
}

void after(const SystemCall& call, long result) {
  switch (call.number) {
    case SYS_execve:
    case SYS_execveat:
      return announce_exec(false);
    case SYS_flock:
    case SYS_fcntl:
      return review_file_lock(call);
    case SYS_mkdir:
    case SYS_mkdirat:
    case SYS_link:
      return note_exclusive_creation(call, result);
    case SYS_mq_open:
      return note_posix_queue(result, nullptr);
    case SYS_creat:
    case SYS_openat2:
      return note_opened_file(result);
    case SYS_wait4:
    case SYS_waitid:
      return await_closes();
    case SYS_set_robust_list:
      return start_forked_child();
    case SYS_fork:
    case SYS_vfork:
    case SYS_clone:
    case SYS_clone3: {
      const uint64_t flags = clone_flags(call);
      if (result > 0) announce_clone(flags);
      (flags & CLONE_VM) == 0 ? note_fork(result) : note_sharing(flags, result);
      return;
    }
    default:
      return;
  }
}

}  // namespace

void leave(std::optional<long> result, char* const* environment) {
  raw(kLeaveCall, result.has_value(), result.value_or(0), 0, door_sign(), environment);
  die("the tracer is gone");
}

extern "C" [[noreturn]] void keyspan_visit(Visit& visit) {
  if (visit.moment == Visit::Moment::Timer) {
    Seat* seat = own_seat();
    const bool is_put_off = seat != nullptr && can_put_off_timer(visit.timer);
    is_put_off ? put_off_timer(*seat, visit.timer) : put_back(visit.timer);
    leave(is_put_off ? 1 : 0);
  }
  // Any other visit may wait for other nodes. A call that may sleep sees to the program's signals itself.
  if (!programs::may_sleep(visit.call)) unblock_unhandled(visit.signal_mask);
  std::optional<long> result = visit.result;
  if (visit.moment == Visit::Moment::Before) {
    result = before(visit);
  } else if (looks_at_path(visit.call.number)) {
    result = review_look(visit.call, visit.result);
  } else if (is_about_scheduling(visit.call.number)) {
    result = review_scheduling(visit.call, visit.result);
  } else if (visit.call.number == SYS_getdents64) {
    const auto& [folder, buffer, size, d, e, f] = visit.call.arguments;
    result = list_key_space(static_cast<int>(folder),
                            {reinterpret_cast<char*>(buffer), static_cast<uint32_t>(size)});
  } else if (visit.call.number == SYS_read && visit.result > 0) {
    const auto& [descriptor, buffer, size, d, e, f] = visit.call.arguments;
    result = review_read(static_cast<int>(descriptor), std::span(reinterpret_cast<char*>(buffer), size),
                         visit.result, Reading::AtPosition);
  } else {
    after(visit.call, visit.result);
  }
  leave(result);
}

}  // namespace keyspan::shim
