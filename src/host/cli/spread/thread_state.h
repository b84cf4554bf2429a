#pragma once

#include <sys/resource.h>

#include "os/proc.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {

// One look at a thread's status in /proc. A thread that has gone has no signals.
class ThreadState {
 public:
  explicit ThreadState(pid_t thread) : status_(os::read_proc(thread, "status")) {}

  shim::SignalSet pending() const { return signals("\nSigPnd:") | signals("\nShdPnd:"); }
  shim::SignalSet unheeded() const { return signals("\nSigBlk:") | signals("\nSigIgn:"); }
  shim::SignalSet handled() const { return signals("\nSigCgt:"); }
  bool sleeps_deeply() const { return status_.find("\nState:\tD") != std::string::npos; }

 private:
  shim::SignalSet signals(std::string_view label) const {
    const size_t at = status_.find(label);
    return at == std::string::npos ? 0 : strtoull(&status_[at + label.size()], nullptr, 16);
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
