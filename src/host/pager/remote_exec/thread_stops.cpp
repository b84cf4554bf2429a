#include "pager/remote_exec/thread_stops.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "os/ptrace.h"
#include "os/seize.h"
#include "programs/proc.h"

namespace keyspan::pager {
namespace {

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

ThreadStops::ThreadStops(Waker wake, std::function<void(pid_t, bool)> on_stop,
                         std::function<void(pid_t)> on_killed)
    : wake_(std::move(wake)), on_stop_(std::move(on_stop)), on_killed_(std::move(on_killed)) {}

bool ThreadStops::stop(pid_t thread, bool has_siblings) {
  if (has_siblings ? could_steal_a_signal(thread) || !os::seize_promptly(thread, PTRACE_O_TRACEEXIT)
                   : ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACEEXIT) != 0)
    return false;
  wake_([thread] { ptrace(PTRACE_INTERRUPT, thread, 0, 0); });
  threads_[thread] = State::Stopping;
  return true;
}

// A thread that is not stopped just now cannot be detached, and is when it next stops.
void ThreadStops::release(pid_t thread) {
  const auto entry = threads_.extract(thread);
  if (entry.empty()) return;
  bool is_detached = false;
  if (entry.mapped() != State::Stopping)
    wake_([&] { is_detached = ptrace(PTRACE_DETACH, thread, 0, 0) == 0; });
  may_have_strays_ |= !is_detached;
}

bool ThreadStops::is_stopping() const {
  return std::ranges::any_of(threads_, [](const auto& entry) { return entry.second == State::Stopping; });
}

// The agent's own children raise no SIGCHLD, so this wait does not see them.
bool ThreadStops::poll() {
  for (bool has_found = false;; has_found = true) {
    int status = 0;
    const pid_t thread = waitpid(-1, &status, WNOHANG | __WNOTHREAD);
    if (thread < 0) may_have_strays_ = false;
    if (thread <= 0) return has_found;
    on_status(thread, status);
  }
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
    may_have_strays_ = true;  // if it is killed just now
    on_stop_(thread, false);
    detach_unused(thread, status);
  }
}

}  // namespace keyspan::pager
