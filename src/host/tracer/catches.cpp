#include "tracer/catches.h"

#include <poll.h>
#include <sys/wait.h>

#include "os/packet.h"
#include "os/ptrace.h"
#include "os/seize.h"

namespace keyspan::tracer {
namespace {

using Kind = Guest::Note::Kind;

constexpr size_t kResult = offsetof(user_regs_struct, rax);

}  // namespace

bool tell_runner(int runner, const Guest::Note& note, std::span<const int> descriptors) {
  for (pollfd room{runner, POLLOUT}; !os::send_packet(runner, &note, sizeof note, descriptors);
       poll(&room, 1, -1)) {
    if (errno != EAGAIN) return false;
  }
  return true;
}

std::optional<int> Catches::hear(const Guest::Note& note, bool is_traced) {
  const pid_t thread = note.thread;
  if (note.kind == Kind::Catch) {
    const bool is_busy = !is_traced && !os::seize_promptly(thread, options_) && errno == ESRCH;
    const bool is_caught = ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0;
    is_caught ? void(stops_[thread] = 0) : void(stops_.erase(thread));
    tell_runner(runner_, {is_caught ? Kind::Caught : is_busy ? Kind::Busy : Kind::Missed, thread});
    return std::nullopt;
  }
  const auto stop = stops_.extract(thread);
  if (!stop || ptrace(PTRACE_POKEUSER, thread, kResult, note.result) != 0) return std::nullopt;
  // The kernel acts on a restart only where it looks for signals.
  if (is_traced && os::is_restart(note.result)) ptrace(PTRACE_INTERRUPT, thread, 0, 0);
  if (is_traced) return stop.mapped();
  ptrace(PTRACE_DETACH, thread, 0, stop.mapped() >> 16 == 0 ? WSTOPSIG(stop.mapped()) : 0);
  return std::nullopt;
}

bool Catches::keeps(pid_t thread, int status) {
  const auto stop = stops_.find(thread);
  if (stop == stops_.end()) return false;
  if (!WIFSTOPPED(status) || status >> 16 == PTRACE_EVENT_EXEC) {
    stops_.erase(stop);
    tell_runner(runner_, {Kind::Gone, thread});
    return false;
  }
  stop->second = status;
  tell_runner(runner_, {Kind::Out, thread, ptrace(PTRACE_PEEKUSER, thread, kResult, 0)});
  return true;
}

}  // namespace keyspan::tracer
