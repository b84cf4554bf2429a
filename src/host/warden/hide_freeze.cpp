// The freezer wakes sleeping threads as a signal would. Most calls then restart unseen, but a few, such as
// epoll_wait and sigtimedwait, fail with EINTR, and a transfer returns the part that it has done. A frozen
// thread has not seen its result yet, so it can be changed.
//
// One process, the sweeper, deals with the threads that need only a moment. Every other thread gets a process
// of its own, a finisher, which keeps it under ptrace beyond the thaw. So none returns to its program
// unexamined.

#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <bitset>
#include <charconv>
#include <span>
#include <utility>

#include "abi/entry_protocol.h"
#include "abi/slot.h"
#include "os/event_loop.h"
#include "os/pidfd.h"
#include "os/ptrace.h"
#include "shim/signals/timed_waits.h"
#include "warden/lines.h"
#include "warden/processes.h"
#include "warden/transfer.h"

namespace keyspan::warden {
namespace {

constexpr int kCallStop = SIGTRAP | 0x80;

// A sweeper that takes no step in this time is stuck, as on one that waits for a page inside a call.
constexpr auto kSweeperPatience = 20ms;
constexpr int kMostNaps = 200;  // of 1 ms, for all the threads that wait for a core

// For finishers to attach, which an exec can hold up, and for tracers, which their users can stop.
constexpr auto kAttachPatience = 250ms;

// The threads that have not been dealt with, by id. The sweeper shares it.
class Threads {
 public:
  void add(pid_t thread) { bits_[thread] = true; }
  void remove(pid_t thread) { bits_[thread] = false; }

  void for_each(auto visit) const {
    for (size_t id = bits_._Find_first(); id < bits_.size(); id = bits_._Find_next(id))
      visit(static_cast<pid_t>(id));
  }

 private:
  std::bitset<size_t{1} << 22> bits_;  // the kernel's PID_MAX_LIMIT
};

// Starts child processes, and tells when each has ended or closed its descriptors.
class Children {
 public:
  Children() {
    std::array<int, 2> ends{};
    if (pipe(ends.data()) != 0) _exit(1);
    watched_ = os::Fd(ends[0]);
    inherited_ = os::Fd(ends[1]);
  }

  pid_t start(auto work) const {
    const pid_t child = syscall(SYS_clone, 0, 0, 0, 0, 0);
    if (child != 0) return child;
    work();
    _exit(0);
  }

  bool await(std::chrono::milliseconds patience) {
    inherited_ = {};
    pollfd hang_up{watched_.get()};
    return poll(&hang_up, 1, patience.count()) == 1;
  }

 private:
  os::Fd watched_;
  os::Fd inherited_;
};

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
    if (tracer == 0 || std::ranges::count(alerted(), tracer) != 0 || !is_ours(tracer)) return;
    if (kill(tracer, kFreezeSignal) == 0 && count_ < alerted_.size()) alerted_[count_++] = tracer;
  }

  void await_all() const {
    const os::SystemClock clock;
    const Time limit = clock.now() + kAttachPatience;
    for (const pid_t tracer : alerted()) {
      while ((status_field(tracer, "ShdPnd:", 16) >> (kFreezeSignal - 1) & 1) != 0 && clock.now() < limit)
        usleep(200);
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

// For a thread's first stop. Lets it go, unless it has a transfer to finish.
std::optional<Transfer> examine(pid_t thread, int status) {
  if (!WIFSTOPPED(status)) return std::nullopt;
  const bool for_signal = status >> 16 == 0;
  if (!for_signal && WSTOPSIG(status) == SIGTRAP) {  // SIGSTOP's own EINTR stays
    if (os::restart_interrupted_call(thread)) leave_time_out_to_shim(thread);
    if (std::optional<Transfer> transfer = Transfer::cut_short(thread)) return transfer;
  }
  ptrace(PTRACE_DETACH, thread, 0, for_signal ? WSTOPSIG(status) : 0);
  return std::nullopt;
}

bool seize(pid_t thread) {
  return ptrace(PTRACE_SEIZE, thread, 0, 0) == 0 && ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0;
}

// Such a thread would not stop until its call had ended, and the shim deals with whatever that returns.
// Gives nothing for one that the freeze has woken, and that has yet to get a core.
std::optional<bool> is_in_keyspans_call(pid_t thread) {
  std::optional<bool> found = false;
  for_each_line(AT_FDCWD, ShortPath("/proc/", thread, "/syscall").c_str(), [&](std::string_view line) {
    if (line.starts_with("running")) return found.reset();
    const auto take = [&](int base) {
      uint64_t number = 0;
      std::from_chars(line.begin(), line.end(), number, base);
      line.remove_prefix(std::min(line.size(), line.find('x') + 1));
      return number;
    };
    const uint64_t call = take(10);
    take(16);  // the descriptor
    const auto command = static_cast<uint32_t>(take(16));
    found = call == SYS_ioctl && command == programs::ioctl_command(_IOC_NR(command), _IOC_SIZE(command));
  });
  return found;
}

// The sweeper's end releases the threads that it still holds.
void sweep(Threads& threads, std::atomic<uint32_t>& steps) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  size_t held = 0;
  int naps = 0;
  threads.for_each([&](pid_t thread) {
    std::optional<bool> is_calling;
    for (++steps; !(is_calling = is_in_keyspans_call(thread)) && naps < kMostNaps; ++steps, ++naps)
      usleep(1000);
    if (is_calling.value_or(false) || !seize(thread)) return threads.remove(thread);
    ++held;
  });
  int status = 0;
  for (pid_t thread = 0; held > 0 && (thread = waitpid(-1, &status, __WALL)) > 0; --held) {
    ++steps;
    if (!examine(thread, status)) threads.remove(thread);
  }
}

void run_sweeper(Threads& threads, std::atomic<uint32_t>& steps) {
  Children children;
  uint32_t seen = steps;
  const pid_t sweeper = children.start([&] { sweep(threads, steps); });
  if (sweeper < 0) return;
  while (!children.await(kSweeperPatience) && steps != seen) seen = steps;
  // Its end has a limit too: a frozen FUSE server that has taken its request holds it until the thaw.
  const os::Fd process(os::open_pidfd(sweeper));
  kill(sweeper, SIGKILL);
  os::has_ended(process.get(), kAttachPatience);
}

void finish(pid_t thread) {
  prctl(PR_SET_NAME, "keyspan-finish");
  if (!seize(thread)) return;
  close_range(0, ~0U, 0);
  int status = 0;
  thread = waitpid(-1, &status, __WALL);  // an exec may change its id
  if (thread < 0) return;
  const std::optional<Transfer> transfer = examine(thread, status);
  // If this process is killed, the thread must not go on with the registers of another call.
  if (transfer && ptrace(PTRACE_SETOPTIONS, thread, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL) == 0)
    see_through(thread, *transfer);
}

}  // namespace

void hide_freeze(Control& control) {
  void* shared = mmap(nullptr, sizeof(Threads), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return;
  Threads& threads = *new (shared) Threads;
  for (const GroupSlot& group : control.groups) {
    if (group.freeze_file < 0) continue;
    for_each_line(group.directory, "cgroup.threads", [&](std::string_view line) {
      pid_t thread = 0;
      std::from_chars(line.begin(), line.end(), thread);
      threads.add(thread);
    });
  }
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;

  Tracers tracers;
  threads.for_each([&](pid_t thread) {
    ++control.hiding_steps;
    tracers.alert_tracer_of(thread);
  });
  run_sweeper(threads, control.hiding_steps);
  Children finishers;
  threads.for_each([&](pid_t thread) {
    ++control.hiding_steps;
    finishers.start([=] { finish(thread); });
  });
  finishers.await(kAttachPatience);
  tracers.await_all();
}

}  // namespace keyspan::warden
