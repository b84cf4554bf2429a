#include "pager/remote_exec/thread_stops.h"

#include <sys/ptrace.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>

#include "os/ptrace.h"
#include "pager/remote_exec/seize.h"
#include "programs/proc.h"

namespace keyspan::pager {
namespace {

os::Fd watch_children() {
  std::signal(SIGCHLD, SIG_DFL);  // if it were ignored, stops would not raise it
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  return os::Fd(os::must(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot watch SIGCHLD"));
}

int event_of(int status) { return status >> 16; }

bool is_interrupt(int status) {
  return WIFSTOPPED(status) && event_of(status) == PTRACE_EVENT_STOP && WSTOPSIG(status) == SIGTRAP;
}

// A thread that leaves a stop takes any signal that is pending for its process, even if the kernel has woken
// another thread for it. Faults' signals and libc's own are sent to one thread.
bool could_steal_a_signal(pid_t thread) {
  uint64_t signals = programs::proc::due_signals(thread).catchable;
  for (const int signal :
       {SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGPIPE, SIGXFSZ, SIGSYS, 32, 33})
    signals &= ~(uint64_t{1} << (signal - 1));
  return signals != 0;
}

void detach_unused(pid_t thread, int status) {
  if (!WIFSTOPPED(status)) return;
  // The thread may have gone on into a system call just before it was interrupted.
  if (is_interrupt(status)) os::restart_interrupted_call(thread);
  ptrace(PTRACE_DETACH, thread, 0, event_of(status) == 0 ? WSTOPSIG(status) : 0);
}

}  // namespace

ThreadStops::ThreadStops(os::EventLoop& loop, std::function<void(pid_t, bool)> on_stop,
                         std::function<void(pid_t)> on_killed)
    : on_stop_(std::move(on_stop)),
      on_killed_(std::move(on_killed)),
      signals_(watch_children()),
      watch_(loop.watch(signals_.get(), EPOLLIN, [this](uint32_t) { on_signal(); })) {}

bool ThreadStops::stop(pid_t thread, bool has_siblings) {
  if (!(has_siblings ? !could_steal_a_signal(thread) && seize_promptly(thread) : seize(thread))) return false;
  ptrace(PTRACE_INTERRUPT, thread, 0, 0);
  threads_[thread] = State::Stopping;
  return true;
}

// A thread that is not stopped just now cannot be detached, and is when it next stops.
void ThreadStops::release(pid_t thread) {
  const auto entry = threads_.extract(thread);
  if (!entry.empty() && entry.mapped() != State::Stopping) ptrace(PTRACE_DETACH, thread, 0, 0);
}

// The agent's own children raise no SIGCHLD, so this wait does not see them.
void ThreadStops::on_signal() {
  signalfd_siginfo unused{};
  std::ignore = read(signals_.get(), &unused, sizeof(unused));
  int status = 0;
  for (pid_t thread = 0; (thread = waitpid(-1, &status, WNOHANG | __WNOTHREAD)) > 0;)
    on_status(thread, status);
}

void ThreadStops::on_status(pid_t thread, int status) {
  const auto entry = threads_.find(thread);
  if (entry == threads_.end()) return detach_unused(thread, status);
  if (entry->second != State::Stopping) {
    on_killed_(thread);
  } else if (is_interrupt(status)) {
    entry->second = State::Held;
    on_stop_(thread, true);
  } else {
    threads_.erase(entry);
    detach_unused(thread, status);
    on_stop_(thread, false);
  }
}

}  // namespace keyspan::pager
