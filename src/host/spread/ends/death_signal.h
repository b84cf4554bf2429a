#pragma once

#include "spread/ends/held_call.h"
#include "spread/ends/origin_calls.h"

namespace keyspan::spread {

// A worker's PR_SET_PDEATHSIG. The stand-in has the parent, and so keeps the signal. But Linux forgets it
// when the worker changes its effective user or group, which only the runner can see.
class DeathSignal {
 public:
  explicit DeathSignal(OriginCalls& origin) : origin_(origin) {}

  // For that prctl, PR_GET_PDEATHSIG, and the calls that may undo a change of ids.
  void serve(const HeldCall& call, pid_t worker);

  // The worker has been executed, and may have asked before that.
  void begin(pid_t worker) { ids_ = ThreadState(worker).acting_ids(); }

  bool is_wanted(pid_t worker);

 private:
  OriginCalls& origin_;
  std::optional<std::array<uint32_t, 4>> ids_;  // the worker's, if they have not changed since it asked
};

}  // namespace keyspan::spread
