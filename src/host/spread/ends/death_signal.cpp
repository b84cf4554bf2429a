#include "spread/ends/death_signal.h"

#include <sys/prctl.h>

namespace keyspan::spread {

void DeathSignal::serve(const HeldCall& call, pid_t worker) {
  const bool was_wanted = is_wanted(worker);
  if (call.number != SYS_prctl) return call.answer();
  const DeathSignalCall made{.sets = static_cast<int>(call.arguments[0]) == PR_SET_PDEATHSIG,
                             .signal = static_cast<uint64_t>(call.arguments[1])};
  if (!made.sets && !was_wanted) return call.answer_at(call.arguments[1], 0);
  if (made.sets && made.signal < NSIG) ids_ = ThreadState(worker).acting_ids();
  origin_.ask(call.thread(), made, [=](const FileAnswer& got) {
    made.sets ? call.answer(got.result) : call.answer_at(call.arguments[1], got.result);
  });
}

bool DeathSignal::is_wanted(pid_t worker) {
  if (ids_ != ThreadState(worker).acting_ids()) ids_.reset();
  return ids_.has_value();
}

}  // namespace keyspan::spread
