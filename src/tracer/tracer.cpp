#include "tracer/tracer.h"

#include <linux/audit.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <chrono>
#include <csignal>
#include <map>
#include <thread>

#include "os/proc.h"
#include "os/ptrace.h"
#include "tracer/concerns.h"
#include "tracer/executable.h"
#include "tracer/tracee.h"

namespace keyspan::tracer {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr long kOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACESECCOMP | PTRACE_O_TRACEFORK |
                          PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL;
constexpr int kSystemCallStop = SIGTRAP | 0x80;
constexpr int kStopsPerTurn = 64;

// The agent and the warden trace a thread for a moment. A debugger does for longer than this.
constexpr auto kSeizePatience = 2s;

constexpr unsigned long kSetListenerFlags = SECCOMP_IOW(4, __u64);  // since Linux 6.6
constexpr int kWakeOnSameCore = 1;

class Tracer {
 public:
  explicit Tracer(int listener) : listener_(listener) {}

  void on_notification();
  void on_status(pid_t thread, int status);

  // The freezer gives some sleeping calls EINTR, and the warden cannot hide that from a traced thread.
  void interrupt_all() const {
    for (const auto& [thread, tracee] : tracees_) ptrace(PTRACE_INTERRUPT, thread, 0, 0);
  }

 private:
  void answer(const seccomp_notif& call, int64_t error, uint32_t flags = 0) const;
  void on_direct_file(const seccomp_notif& call);
  bool attach(pid_t thread, Clock::duration patience);
  void adopt(pid_t child, const Tracee& parent, bool shares_memory);
  void on_stop(pid_t thread, Tracee& tracee, int status);
  void on_signal(pid_t thread, Tracee& tracee, int signal);
  void on_end(pid_t thread);

  const int listener_;
  std::map<pid_t, Tracee> tracees_;
  std::map<pid_t, int> unclaimed_;  // children that stopped before their parent reported them
};

pid_t event_thread(pid_t thread) {
  unsigned long message = 0;
  ptrace(PTRACE_GETEVENTMSG, thread, 0, &message);
  return message;
}

bool seize(pid_t thread, Clock::duration patience) {
  for (const auto end = Clock::now() + patience; ptrace(PTRACE_SEIZE, thread, 0, kOptions) != 0;) {
    if (errno != EPERM || Clock::now() >= end) return false;
    std::this_thread::sleep_for(100us);
  }
  return true;
}

void Tracer::answer(const seccomp_notif& call, int64_t error, uint32_t flags) const {
  seccomp_notif_resp response{.id = call.id, .error = static_cast<int32_t>(error), .flags = flags};
  ioctl(listener_, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

void Tracer::on_notification() {
  seccomp_notif call{};
  if (ioctl(listener_, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
  const pid_t thread = call.pid;
  if (call.data.arch != AUDIT_ARCH_X86_64 || (call.data.nr & __X32_SYSCALL_BIT) != 0) {
    tell(thread, "32-bit programs cannot run on Keyspan, so this one is killed; build it for x86-64");
    kill(thread, SIGKILL);
  } else if (call.data.nr == SYS_arch_prctl) {
    // Every libc sets the thread pointer as it starts: after the loader has mapped the shim, and before any
    // signal has a handler that could interrupt this wait.
    if (!tracees_.contains(thread) && !find_shim(thread) && may_use_system_v(thread)) attach(thread, 0s);
    answer(call, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE);
  } else if (!is_system_v(call.data.nr)) {
    on_direct_file(call);
  } else if (attach(thread, kSeizePatience)) {
    answer(call, os::kRestartAlways);
  } else {
    tell(thread,
         "a System V call from a static program or an inline instruction cannot be served under a debugger");
    answer(call, -ENOSYS);
  }
}

// See shim/direct_files.h. A thread that is attached here comes back with the same call.
void Tracer::on_direct_file(const seccomp_notif& call) {
  const pid_t thread = call.pid;
  if (!tracees_.contains(thread) && has_segment(thread)) {
    if (attach(thread, kSeizePatience)) return answer(call, os::kRestartAlways);
    tell(thread, "under a debugger, an inline O_DIRECT read into shared memory can lose data");
  }
  answer(call, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE);
}

// Traces all threads of the process, and stops each so that it can be resumed to its next system call.
bool Tracer::attach(pid_t thread, Clock::duration patience) {
  if (!tracees_.contains(thread) && !unclaimed_.contains(thread)) {
    if (!seize(thread, patience)) return false;
    const std::vector<pid_t> threads = os::threads_of(thread);
    const auto known = std::ranges::find_if(threads, [&](pid_t other) { return tracees_.contains(other); });
    const auto space = known != threads.end() ? tracees_.at(*known).space() : std::make_shared<Space>(thread);
    tracees_.try_emplace(thread, thread, space);
    for (bool more = true; std::exchange(more, false);) {
      for (const pid_t other : os::threads_of(thread)) {
        if (tracees_.contains(other) || !seize(other, 0s)) continue;
        ptrace(PTRACE_INTERRUPT, other, 0, 0);
        tracees_.try_emplace(other, other, space);
        more = true;  // it may have started another meanwhile
      }
    }
  }
  return ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0;
}

void Tracer::adopt(pid_t child, const Tracee& parent, bool shares_memory) {
  const auto early = unclaimed_.extract(child);
  if (!early.empty() && !WIFSTOPPED(early.mapped())) return;
  auto space = shares_memory ? parent.space() : std::make_shared<Space>(parent.space()->forked());
  Tracee& tracee = tracees_.try_emplace(child, child, std::move(space)).first->second;
  tracee.inherit(parent);
  if (!early.empty()) on_stop(child, tracee, early.mapped());
}

void Tracer::on_status(pid_t thread, int status) {
  const auto found = tracees_.find(thread);
  if (found == tracees_.end() && WIFSTOPPED(status) && status >> 16 == PTRACE_EVENT_EXEC) {
    tracees_.erase(event_thread(thread));  // it has taken the id of a first thread that had exited
    ptrace(PTRACE_DETACH, thread, 0, 0);
  } else if (found == tracees_.end()) {
    unclaimed_[thread] = status;
  } else if (WIFSTOPPED(status)) {
    on_stop(thread, found->second, status);
  } else {
    on_end(thread);
  }
}

// A thread that is killed as it forks never reports its child.
void Tracer::on_end(pid_t thread) {
  const auto ended = tracees_.extract(thread);
  const auto is_cloning = [](const auto& entry) { return entry.second.is_cloning(); };
  if (unclaimed_.empty() || std::ranges::any_of(tracees_, is_cloning)) return;
  while (!unclaimed_.empty()) adopt(unclaimed_.begin()->first, ended.mapped(), false);
}

void Tracer::on_stop(pid_t thread, Tracee& tracee, int status) {
  const int signal = WSTOPSIG(status);
  switch (status >> 16) {
    case PTRACE_EVENT_FORK:
    case PTRACE_EVENT_VFORK:
    case PTRACE_EVENT_CLONE:
      if (const pid_t child = event_thread(thread)) adopt(child, tracee, share_memory(thread, child));
      break;
    case PTRACE_EVENT_EXEC:  // the new program is judged afresh as it starts
      tracees_.erase(event_thread(thread));
      tracees_.erase(thread);
      ptrace(PTRACE_DETACH, thread, 0, 0);
      return;
    case PTRACE_EVENT_SECCOMP:
      tracee.on_seccomp();
      break;
    case PTRACE_EVENT_STOP:
      if (signal != SIGTRAP) {  // the process is stopped, until SIGCONT
        tracee.on_group_stop();
        return;
      }
      tracee.on_interrupt();
      break;
    default:
      if (signal != kSystemCallStop) return on_signal(thread, tracee, signal);
      tracee.on_system_call();
  }
  tracee.resume();
}

void Tracer::on_signal(pid_t thread, Tracee& tracee, int signal) {
  const int delivered = tracee.on_signal(signal);
  const auto first = tracees_.find(first_thread(thread));
  const bool passed = first != tracees_.end() && tracee.pass_signal_back(delivered, first->second);
  tracee.resume(passed ? 0 : delivered);
}

os::Fd watch_children() {
  sigset_t child;
  sigemptyset(&child);
  sigaddset(&child, SIGCHLD);
  std::signal(SIGCHLD, SIG_DFL);
  sigprocmask(SIG_BLOCK, &child, nullptr);
  return os::Fd(os::must(signalfd(-1, &child, SFD_NONBLOCK), "cannot watch for SIGCHLD"));
}

bool is_frozen(const os::Fd& cgroup_events) {
  std::array<char, 128> text{};
  return pread(cgroup_events.get(), text.data(), text.size() - 1, 0) > 0 &&
         std::string_view(text.data()).find("frozen 1") != std::string_view::npos;
}

}  // namespace

void serve(const os::Fd& listener, const os::Fd& cgroup_events) {
  Tracer tracer(listener.get());
  ioctl(listener.get(), kSetListenerFlags, kWakeOnSameCore);
  const os::Fd children = watch_children();
  std::array<pollfd, 3> watched{
      {{listener.get(), POLLIN}, {children.get(), POLLIN}, {cgroup_events.get(), POLLPRI}}};
  auto& [calls, stops, cgroup] = watched;
  for (int stops_left = kStopsPerTurn;;) {
    if (poll(watched.data(), watched.size(), stops_left == 0 ? 0 : -1) < 0) continue;
    if ((calls.revents & POLLHUP) != 0) return;
    if ((calls.revents & POLLIN) != 0) tracer.on_notification();
    if (cgroup.revents != 0 && is_frozen(cgroup_events)) tracer.interrupt_all();
    if (signalfd_siginfo info{}; stops.revents != 0) std::ignore = read(stops.fd, &info, sizeof(info));
    for (stops_left = kStopsPerTurn; stops_left > 0; --stops_left) {
      int status = 0;
      const pid_t thread = waitpid(-1, &status, __WALL | WNOHANG);
      if (thread <= 0) break;
      tracer.on_status(thread, status);
    }
  }
}

}  // namespace keyspan::tracer
