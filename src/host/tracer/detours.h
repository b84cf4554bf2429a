#pragma once

#include <sys/types.h>

#include <csignal>
#include <map>
#include <memory>
#include <vector>

#include "abi/pager_protocol.h"

namespace keyspan::tracer {

// Leads one address space's handlers that have no guard to their latches; see abi/pager_protocol.h. Each
// method is for a thread that is stopped, and takes the address of the process's pager::DoorSign.
class Detours {
 public:
  // A thread that has been let go with a signal, and will stop at its handler's first instruction.
  struct Entrant {
    pid_t thread = 0;
    siginfo_t info{};
  };

  // The same handlers have the same latches in a child of fork, where nobody waits.
  void forget_waiters() { waiters_.clear(), entrants_.clear(); }

  // It counts for as long as the result is kept.
  std::shared_ptr<const Entrant> expect(pid_t thread, const siginfo_t& info);

  // For a thread that is about to get a signal. True if that merges with one whose handler has yet to start.
  // It would otherwise pile up on that one's stack, or find a one-shot action reset and kill the process.
  bool merges(pid_t thread, uint64_t sign, const siginfo_t& info, bool has_handler);

  // For a thread at the first instruction of that signal's handler.
  void lead(pid_t thread, uint64_t sign, const siginfo_t& info, bool has_siblings);

 private:
  struct Waiter {
    pid_t thread = 0;
    siginfo_t info{};

    // The signal whose word in the sign is set while it waits. That is the last to have interrupted it, since
    // that one's handler may never return.
    int shown_by = 0;
  };

  pager::DoorSign read(pid_t thread, uint64_t sign);
  uint64_t latch_for(uint64_t handler);
  bool merges_with_entrant(pid_t thread, const siginfo_t& info, bool has_handler);

  std::vector<uint64_t> handlers_;                        // in the order of their latches
  std::map<int, Waiter> waiters_;                         // by signal
  std::map<int, std::weak_ptr<const Entrant>> entrants_;  // by signal
};

}  // namespace keyspan::tracer
