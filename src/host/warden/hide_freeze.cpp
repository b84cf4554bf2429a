// The freezer wakes sleeping threads as a signal would. Most calls then restart unseen, but a few, such as
// epoll_wait and sigtimedwait, fail with EINTR, and a transfer returns the part that it has done. A frozen
// thread has not seen its result yet, so it can be changed.

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <charconv>
#include <span>
#include <utility>

#include "abi/entry_protocol.h"
#include "os/event_loop.h"
#include "os/ptrace.h"
#include "shim/signals/timed_waits.h"
#include "warden/lines.h"
#include "warden/processes.h"
#include "warden/transfer.h"

namespace keyspan::warden {
namespace {

constexpr int kAttached = SIGUSR1;
constexpr int kCallStop = SIGTRAP | 0x80;

// Returns the signal to deliver, if the thread takes another first.
int take_sigpipe(pid_t thread) {
  for (int status = 0;;) {
    ptrace(PTRACE_SYSCALL, thread, 0, 0);
    if (waitpid(thread, &status, __WALL) != thread || !WIFSTOPPED(status)) return 0;
    const int signal = WSTOPSIG(status);
    if (status >> 16 == 0) return signal == SIGPIPE || signal == kCallStop ? 0 : signal;
    if (signal != SIGTRAP) return 0;  // stopped, and not only frozen
  }
}

// Has the thread make calls until the transfer is whole, or ends as it would have without a freeze.
void see_through(pid_t thread, Transfer transfer) {
  int signal = 0;
  bool in_call = false;
  bool has_thawed = false;
  for (bool more = transfer.go_on(); more;) {
    int status = 0;
    ptrace(PTRACE_SYSCALL, thread, 0, 0);
    if (waitpid(thread, &status, __WALL) != thread || !WIFSTOPPED(status)) return;
    if (status >> 16 != 0) {
      more = WSTOPSIG(status) == SIGTRAP;  // frozen, and not stopped
    } else if (WSTOPSIG(status) != kCallStop) {
      more = is_ignored(thread, WSTOPSIG(status));
      signal = more ? 0 : WSTOPSIG(status);
    } else if (std::exchange(in_call, !in_call)) {
      const long result = ptrace(PTRACE_PEEKUSER, thread, offsetof(user_regs_struct, rax), 0);
      more = transfer.go_on_after(result);
    } else if (!std::exchange(has_thawed, true)) {
      transfer.time_from(os::SystemClock().now());
    }
  }
  transfer.finish();
  if (transfer.has_false_sigpipe()) signal = take_sigpipe(thread);
  ptrace(PTRACE_DETACH, thread, 0, signal);
}

// The rest may take any time, so it gets a process of its own, which outlasts the freeze.
void start_finisher(pid_t thread) {
  const pid_t hider = getpid();
  const long finisher = syscall(SYS_clone, kAttached, 0, 0, 0, 0);  // its early end raises that too
  if (finisher != 0) {
    sigset_t attached;
    sigemptyset(&attached);
    sigaddset(&attached, kAttached);
    if (finisher > 0) sigwaitinfo(&attached, nullptr);
    return;
  }
  close_range(0, ~0U, 0);
  prctl(PR_SET_NAME, "keyspan-finish");
  int status = 0;
  // If this process is killed, the thread must not go on with the registers of another call.
  if (ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL) != 0) _exit(1);
  ptrace(PTRACE_INTERRUPT, thread, 0, 0);
  if (waitpid(thread, &status, __WALL) != thread || !WIFSTOPPED(status)) _exit(1);
  const bool for_signal = status >> 16 == 0;
  const std::optional<Transfer> transfer = for_signal ? std::nullopt : Transfer::cut_short(thread);
  if (!transfer || WSTOPSIG(status) != SIGTRAP) {
    ptrace(PTRACE_DETACH, thread, 0, for_signal ? WSTOPSIG(status) : 0);
    _exit(0);
  }
  if (getppid() == hider) kill(hider, kAttached);
  see_through(thread, *transfer);
  _exit(0);
}

// For a call that is about to start again. See shim/signals/timed_waits.h.
void leave_time_out_to_shim(pid_t thread) {
  user_regs_struct registers{};
  ptrace(PTRACE_GETREGS, thread, 0, &registers);
  const uint64_t call = registers.orig_rax;
  const bool in_milliseconds = call == SYS_epoll_wait || call == SYS_epoll_pwait;
  const bool for_signal = call == SYS_rt_sigtimedwait;
  if (!in_milliseconds && !for_signal && call != SYS_epoll_pwait2) return;
  for (uint64_t mark = registers.rsp; mark < registers.rsp + shim::kWaitMarkReach; mark += sizeof(time_t)) {
    if (ptrace(PTRACE_PEEKDATA, thread, mark, 0) !=
        shim::wait_mark(mark, for_signal ? registers.rdi : registers.rsi))
      continue;
    (for_signal ? registers.rdx : registers.r10) = in_milliseconds ? 0 : mark;
    if (ptrace(PTRACE_POKEDATA, thread, mark, 0L) == 0) ptrace(PTRACE_SETREGS, thread, 0, &registers);
    return;
  }
}

// Keyspan's tracers, which hide the freeze from their own threads if they learn of it before the thaw.
class Tracers {
 public:
  void alert_tracer_of(pid_t thread) {
    const auto tracer = static_cast<pid_t>(status_field(thread, "TracerPid:", 10));
    if (std::ranges::count(alerted(), tracer) != 0 || !is_ours(tracer)) return;
    if (kill(tracer, kFreezeSignal) == 0 && count_ < alerted_.size()) alerted_[count_++] = tracer;
  }

  void await_all() const {
    for (const pid_t tracer : alerted()) {
      while ((status_field(tracer, "ShdPnd:", 16) >> (kFreezeSignal - 1) & 1) != 0) usleep(200);
    }
  }

 private:
  static bool is_ours(pid_t tracer) {
    std::array<char, 32> path{};
    fmt::format_to_n(path.data(), path.size() - 1, "/proc/{}/comm", tracer);
    bool found = false;
    for_each_line(AT_FDCWD, path.data(), [&](std::string_view name) { found = name == kTracerName; });
    return found;
  }

  std::span<const pid_t> alerted() const { return {alerted_.data(), count_}; }

  std::array<pid_t, 4096> alerted_{};
  size_t count_ = 0;
};

}  // namespace

void hide_freeze(const Control& control) {
  Tracers tracers;
  size_t held = 0;
  for (const GroupSlot& group : control.groups) {
    if (group.freeze_file < 0) continue;
    for_each_line(group.directory, "cgroup.threads", [&](std::string_view line) {
      pid_t thread = 0;
      std::from_chars(line.begin(), line.end(), thread);
      if (ptrace(PTRACE_SEIZE, thread, 0, 0) != 0) return tracers.alert_tracer_of(thread);
      ptrace(PTRACE_INTERRUPT, thread, 0, 0);
      ++held;
    });
  }
  int status = 0;
  // Without __WALL this sees every traced thread, but no finisher.
  for (pid_t thread = 0; held > 0 && (thread = waitpid(-1, &status, 0)) > 0; --held) {
    if (!WIFSTOPPED(status)) continue;
    const bool for_signal = status >> 16 == 0;
    const bool only_frozen = !for_signal && WSTOPSIG(status) == SIGTRAP;  // SIGSTOP's own EINTR stays
    if (only_frozen && os::restart_interrupted_call(thread)) leave_time_out_to_shim(thread);
    const bool cut_short = only_frozen && Transfer::cut_short(thread);
    ptrace(PTRACE_DETACH, thread, 0, for_signal ? WSTOPSIG(status) : 0);
    if (cut_short) start_finisher(thread);
  }
  tracers.await_all();
}

}  // namespace keyspan::warden
