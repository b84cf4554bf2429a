// Signals to other nodes, and the sharing of undo lists.

#include "shim/process/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <bit>
#include <cstring>

#include "abi/relay_mark.h"
#include "abi/spread_marks.h"
#include "shim/ipc/exchange.h"
#include "shim/loader/loaded_object.h"
#include "shim/process/groups.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/next.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using programs::Op;

long refuse_shared_pid() {
  warn(
      "a signal is refused: a node has run out of pids, and shares the target's with another. Run fewer "
      "processes and threads there, or raise pids_per_node");
  return -EPERM;
}

// The agent's ENOTUNIQ says that two nodes may have the pid.
long review_sending(long result) { return result == -ENOTUNIQ ? refuse_shared_pid() : result; }

// EAGAIN from a kill means that an agent has too many under way.
long ask_to_kill(pid_t pid, int signal, int64_t mark = 0) {
  constexpr timespec kPause{.tv_nsec = 1'000'000};
  for (;; raw(SYS_nanosleep, &kPause, nullptr)) {
    if (const long result = tell_agent({.op = Op::Kill, .id = pid, .number = signal, .value = mark});
        result != -EAGAIN)
      return review_sending(result);
  }
}

bool is_arriving(pid_t pid) {
  return marked(SYS_access, NumberedPath(spread::kGuestMarksPath, pid, spread::kArrivalMark).text, F_OK) == 0;
}

enum class Route { Here, Elsewhere, Refused };

// For a process, or the negated id of a group. A node with more processes and threads than its range holds
// gives out pids beyond it, which another node may give out too.
Route route_of(pid_t pid, int signal) {
  if (pid == INT32_MIN || !is_elsewhere(pid < 0 ? -pid : pid)) return Route::Here;
  const bool is_here_too = pid < 0 ? marked(SYS_kill, pid, 0) != -ESRCH
                                   : marked(SYS_tgkill, pid, pid, 0) != -ESRCH && has_own_task(pid);
  if (!is_here_too || (pid > 0 && is_arriving(pid))) return Route::Elsewhere;
  if (pid < 0 &&
      marked(SYS_access, NumberedPath(spread::kGuestMarksPath, -pid, spread::kGroupMark).text, F_OK) == 0)
    return -pid == marked(SYS_getpgid, 0) ? Route::Here
                                          : Route::Elsewhere;  // send_signal has asked for its own
  if (is_guest(pid < 0 ? -pid : pid)) return Route::Here;
  if (signal == 0 || ask_to_kill(pid, 0) == -ESRCH) return Route::Here;
  refuse_shared_pid();
  return Route::Refused;
}

// Without the agent, "no such process" may be about one that lives on another node.
long doubt_absence(long result) {
  static constinit std::atomic<bool> told = false;
  if (result != -ESRCH) return result;
  const SignalsBlocked blocked;
  if (take_seat(Need::Optional) == nullptr && !told.exchange(true)) {
    warn(
        "kill looked only at this node's processes, because it cannot reach the agent. That takes three free "
        "descriptors, and after chroot ",
        warden::kNodeDirectory);
  }
  return result;
}

void flush_stand_ins(pid_t pid, int signal) {
  if (signal != 0 && pid != raw(SYS_getpid) && may_have_spread())
    ask_to_kill(pid, signal, spread::kFlushStandIns);
}

bool is_caught(pid_t pid, int signal) {
  return pid > 0 && signal != SIGKILL && signal != SIGSTOP && pid != raw(SYS_getpid) &&
         tell_agent({.op = Op::Signalled, .id = pid, .number = signal}) == 1;
}

// On Linux a thread that has been sent a signal that ends or stops it is no waiter.
long kill_here(pid_t pid, int signal) {
  if (signal == SIGKILL && pid > 0 && may_have_spread() && ask_to_kill(pid, signal, spread::kWorkerOnly) == 0)
    return 0;
  // timeout(1) signals its child and then its group. A wait between the two would run the handler twice.
  const bool may_halt = programs::usually_halts(signal) && !is_caught(pid, signal);
  const long result = marked(SYS_kill, pid, signal);
  if (result == 0) flush_stand_ins(pid, signal);
  if (result == 0 && may_halt) tell_agent({.op = Op::Signalled, .id = pid});
  return result;
}

pid_t outside_parent() {
  const long id = persist(SYS_getppid, kAskForOutsideParent);
  return id > 0 ? static_cast<pid_t>(id) : kFirstOutsideParent;  // there may be no tracer
}

// 0 without /proc. The folder has two links of its own, and one for each thread.
uint64_t count_threads() {
  struct stat threads{};
  return marked(SYS_newfstatat, AT_FDCWD, "/proc/self/task", &threads, 0) == 0 ? threads.st_nlink - 2 : 0;
}

constinit const char* single_threaded = nullptr;  // libc's flag, from glibc 2.32 on

__attribute__((constructor)) void find_thread_flag() {
  single_threaded =
      static_cast<const char*>(LoadedObject::find("__libc_single_threaded", LoadedObject::Among::All));
}

}  // namespace

bool may_have_threads() { return single_threaded == nullptr || *single_threaded == 0; }

// unshare(CLONE_THREAD) would tell sooner, but a program's own seccomp filter may kill it for that call.
bool is_single_threaded() { return !may_have_threads() || count_threads() == 1; }

bool may_have_spread() { return marked(SYS_access, spread::kGuestMarksPath, F_OK) == 0; }

bool is_guest(pid_t pid) {
  return marked(SYS_access, NumberedPath(spread::kGuestMarksPath, pid).text, F_OK) == 0;
}

bool is_elsewhere(pid_t pid) { return pid > 1 && pid != raw(SYS_getpid) && !is_of_this_node(pid); }

bool has_own_task(pid_t pid) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  char stat[768];  // enough for the fields that tell
  long size = marked(SYS_open, NumberedPath("/proc/", pid, "/stat").text, O_RDONLY | O_CLOEXEC);
  if (const long file = size; !failed(file)) {
    size = raw(SYS_pread64, file, stat, sizeof(stat), 0);
    raw(SYS_close, file);
  }
  // hidepid gives EPERM or ENOENT for a relay, and for a task that is not this user's to signal.
  if (failed(size)) return size != -ENOENT && size != -ESRCH && size != -EPERM;
  return !programs::is_relay({stat, static_cast<size_t>(size)});
}

long send_signal(pid_t pid, int signal) {
  if (pid >= kFirstOutsideParent && pid < kFirstOutsideParent + kOutsideParents) {
    const pid_t own = outside_parent();
    if (own == kAdopter) return -ESRCH;
    if (pid == own && signal == 0) return 0;
    warn(pid == own ? "this" : "another",
         " program's parent is outside the cluster, and cannot be sent a signal");
    return -EPERM;
  }
  if (is_own_outside(Circle::Group, -static_cast<uint32_t>(pid))) return send_signal(0, signal);
  if (is_outside_id(pid) || is_outside_id(-static_cast<uint32_t>(pid))) {
    if (signal == 0 && (is_own_outside(Circle::Group, pid) || is_own_outside(Circle::Session, pid))) return 0;
    warn("kill is refused: a group that began outside Keyspan can be signalled only as a whole, by a member");
    return -EPERM;
  }
  if (pid == -1 && signal != 0) {
    warn("kill(-1) is refused: it would reach only this node's processes");
    return -EPERM;
  }
  if (pid <= 0 && (pid == 0 || pid == -marked(SYS_getpgid, 0)) && may_have_spread()) {
    const std::optional<pid_t> stand_in = own_stand_in();
    if (const long result = stand_in ? ask_to_kill(*stand_in, signal, spread::kStandInsGroup) : -ESRCH;
        result != -ESRCH)
      return result;
  }
  // A process group is on the node whose range has its id.
  if (const Route route = route_of(pid, signal); route != Route::Here)
    return route == Route::Refused ? -EPERM : ask_to_kill(pid, signal);
  const long result = doubt_absence(kill_here(pid, signal));
  if (result == -ESRCH && pid < -1 && pid != INT32_MIN) {
    if (may_have_spread() && ask_to_kill(pid, signal, spread::kWorkerOnly) == 0) return 0;
    if (const std::optional<pid_t> group = outside_group_led_by(-pid)) return send_signal(-*group, signal);
  }
  return result;
}

long send_signal_by_handle(int pidfd, int signal, const siginfo_t* info, unsigned flags) {
  if (signal == SIGKILL && flags == 0 && may_have_spread() &&
      ask_to_kill(raw(SYS_getpid), signal, int64_t{pidfd} << 32 | spread::kWorkerByHandle) == 0)
    return 0;
  return marked(SYS_pidfd_send_signal, pidfd, signal, info, flags);
}

KS_REPLACE_FOR_LIBC(int, pidfd_send_signal, "2.36", int pidfd, int signal, siginfo_t* info, unsigned flags) {
  return to_libc(send_signal_by_handle(pidfd, signal, info, flags));
}

bool lives_elsewhere(pid_t pid) {
  if (!is_elsewhere(pid)) return false;
  const long result = ask_to_kill(pid, 0);
  return result == 0 || result == -EPERM;
}

long set_priority_elsewhere(pid_t pid, int nice) {
  return is_elsewhere(pid < 0 ? -pid : pid)
             ? ask_to_kill(pid, 0, int64_t{nice} << 32 | programs::kSetsPriority)
             : -ESRCH;
}

bool has_node(pid_t pid) { return tell_agent({.op = Op::FindNode, .id = pid}) != -ESRCH; }

long mirror_process(pid_t pid) {
  return is_elsewhere(pid) ? tell_agent({.op = Op::Mirror, .id = pid}) : -ESRCH;
}

bool runs_elsewhere(programs::NamePattern name) {
  return tell_agent({.op = Op::Mirror, .value = std::bit_cast<int64_t>(name)}) == 0;
}

pid_t pid_named(std::string_view name) {
  pid_t pid = 0;
  for (const char digit : name) {
    if (digit < '0' || digit > '9') return 0;
    pid = pid * 10 + (digit - '0');
    if (pid == 0 || pid >= kFirstOutsideParent) return 0;  // the kernel takes no leading zero
  }
  return pid;
}

long queue_signal(pid_t pid, int signal, const siginfo_t* info) {
  const Route route = pid > 0 ? route_of(pid, signal) : Route::Here;
  if (route == Route::Refused) return -EPERM;
  if (route == Route::Here) {
    const long result = marked(SYS_rt_sigqueueinfo, pid, signal, info);
    if (result == 0) flush_stand_ins(pid, signal);
    return doubt_absence(result);
  }
  siginfo_t copy;
  if (!OwnMemory().read(reinterpret_cast<uintptr_t>(info), &copy, sizeof(copy))) return -EFAULT;
  if (copy.si_code != SI_QUEUE) return -EPERM;
  const auto value = reinterpret_cast<int64_t>(copy.si_value.sival_ptr);
  return review_sending(tell_agent({.op = Op::Sigqueue, .id = pid, .number = signal, .value = value}));
}

pid_t parent() {
  const pid_t pid = marked(SYS_getppid);
  if (pid != 0) return pid;
  return outside_parent();
}

long unshare_from_others(int flags) {
  if ((flags & (CLONE_SYSVSEM | CLONE_NEWIPC)) == 0) return raw(SYS_unshare, flags);
  if ((flags & CLONE_NEWIPC) == 0 && count_threads() > 1) {
    warn("unshare(CLONE_SYSVSEM) is refused: one thread of several cannot have a SEM_UNDO list of its own");
    return -EINVAL;
  }
  const long result = marked(SYS_unshare, flags);
  if (result == 0 && is_enrolled()) {
    tell_agent({.op = Op::Unshare});
    const SignalsBlocked blocked;
    Seat* seat = take_seat(Need::Optional);
    make_undo_list();
    // The agent must look at the thread again, and will refuse it.
    if (seat != nullptr && (flags & CLONE_NEWIPC) != 0) seat->slot->closed.store(1);
  }
  return result;
}

// A later thread's exec takes over the id of the first, which may enrol at any moment until then. But a
// program's own filter may kill it for enrolling.
void announce_exec(bool starting) {
  if (is_enrolled() || (!may_have_own_filter() && raw(SYS_gettid) != raw(SYS_getpid)))
    tell_agent({.op = Op::Exec, .number = starting});
}

uint64_t clone_flags(const programs::SystemCall& call) {
  if (call.number == SYS_vfork) return CLONE_VM | CLONE_VFORK;
  uint64_t flags = call.number == SYS_clone ? call.arguments[0] : 0;
  if (call.number == SYS_clone3) OwnMemory().read(call.arguments[0], &flags, sizeof(flags));
  return flags;
}

void announce_clone(unsigned long flags) {
  if ((flags & (CLONE_SYSVSEM | CLONE_THREAD)) == CLONE_SYSVSEM) tell_agent({.op = Op::Clone});
}

KS_REPLACE_FOR_LIBC(int, kill, "2.2.5", pid_t pid, int signal) { return to_libc(send_signal(pid, signal)); }

KS_EXPORT int killpg(pid_t group, int signal) noexcept {
  return to_libc(group < 0 ? -EINVAL : send_signal(-group, signal));
}

KS_EXPORT pid_t getppid() noexcept { return parent(); }

KS_EXPORT int sigqueue(pid_t pid, int signal, const sigval value) noexcept {
  siginfo_t info{.si_signo = signal, .si_code = SI_QUEUE};
  info.si_pid = raw(SYS_getpid);
  info.si_uid = raw(SYS_getuid);
  info.si_value = value;
  return to_libc(queue_signal(pid, signal, &info));
}

KS_EXPORT int unshare(int flags) noexcept { return to_libc(unshare_from_others(flags)); }

}  // namespace keyspan::shim
