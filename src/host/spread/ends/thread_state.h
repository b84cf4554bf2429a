#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>

#include "os/proc.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {

inline constexpr shim::SignalSet kIgnoredByDefault = shim::signal_bit(SIGCHLD) | shim::signal_bit(SIGCONT) |
                                                     shim::signal_bit(SIGURG) | shim::signal_bit(SIGWINCH);

// One look at a thread's status in /proc. A thread that has gone has no signals.
class ThreadState {
 public:
  explicit ThreadState(pid_t thread) : status_(os::read_proc(thread, "status")) {}

  shim::SignalSet pending() const { return signals("\nSigPnd:") | signals("\nShdPnd:"); }
  shim::SignalSet unheeded() const { return signals("\nSigBlk:") | signals("\nSigIgn:"); }
  shim::SignalSet handled() const { return signals("\nSigCgt:"); }
  pid_t tracer() const { return static_cast<pid_t>(number("\nTracerPid:", 10)); }

  // Of its pid namespace.
  size_t depth() const {
    const std::string_view rest =
        std::string_view(status_).substr(std::min(status_.find("NSpid:"), status_.size()));
    return std::ranges::count(rest.substr(0, rest.find('\n')), '\t');
  }

  bool is_stopped() const { return status_.find("\nState:\tT") != std::string::npos; }
  bool is_killed() const { return (pending() & shim::signal_bit(SIGKILL)) != 0; }

  // It will stop, end or run a handler as it leaves its call, unless another thread takes the signal.
  bool has_due_signal() const { return (pending() & ~unheeded() & (handled() | ~kIgnoredByDefault)) != 0; }

  // Its effective user and group, and those for files.
  std::array<uint32_t, 4> acting_ids() const {
    std::array<uint32_t, 4> ids{};
    const char* lines = &status_[std::min(status_.find("\nUid:"), status_.size())];
    // NOLINTNEXTLINE(cert-err34-c)
    sscanf(lines, " Uid: %*u %u %*u %u Gid: %*u %u %*u %u", ids.data(), &ids[1], &ids[2], &ids[3]);
    return ids;
  }

 private:
  shim::SignalSet signals(std::string_view label) const { return number(label, 16); }

  uint64_t number(std::string_view label, int base) const {
    const size_t at = status_.find(label);
    return at == std::string::npos ? 0 : strtoull(&status_[at + label.size()], nullptr, base);
  }

  std::string status_;
};

// Its soft RLIMIT_FSIZE. prlimit would need CAP_SYS_RESOURCE.
inline rlim_t size_limit_of(pid_t thread) {
  constexpr std::string_view kLabel = "\nMax file size";
  const std::string table = os::read_proc(thread, "limits");
  const size_t label = table.find(kLabel);
  if (label == std::string::npos) return 0;
  const char* limit = &table[table.find_first_not_of(' ', label + kLabel.size())];
  return *limit == 'u' ? RLIM_INFINITY : strtoull(limit, nullptr, 10);
}

}  // namespace keyspan::spread
