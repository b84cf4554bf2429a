// Which takes earn an unlock permit, and how a set takes a lock back under one.

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "sysv/semaphore_set.h"

namespace keyspan::sysv {

// For a take that has just been applied, and is in no log. A counted sleeper's waker must wait for its claim.
Ticket SemaphoreSet::permit_for(const Call& take) {
  const ListName own{take.from, take.subject.undo};
  const auto is_sole_holder = [&](const SemOp& op) {
    return semaphores_.is_used_as_lock(op.number) && semaphores_.value(op.number) == 0 &&
           semaphores_.adjustment(own, op.number) == -op.change &&
           !semaphores_.exposure(op.number, own).any() && has_only_lone_takes(op.number);
  };
  if (counted_ > 0 || !is_lock(ops_of(take)) || !std::ranges::all_of(ops_of(take), is_sole_holder)) return 0;
  return permits_.issue(take, next_ticket());
}

// Nothing that waits in the backlog or for witnesses can depend on these semaphores, so it passes them all.
void SemaphoreSet::give_back(const Call& call, const StepContext& context) {
  if (!permits_.covers(call)) return;
  KS_PROBE("sysv: a lock is given back under a permit");
  for (const SemOp& op : ops_of(call)) permits_.end(op.number);
  const bool applied = semaphores_.attempt(call).applied();
  KS_CHECK(applied);
  take_effect(call, context);
}

Demand SemaphoreSet::demand(const Origin& from, const Ping& ping) const {
  const Sleeper* blocked = find_sleeper(from, ping.sleeper);
  const std::optional<Origin> holder =
      blocked == nullptr ? std::nullopt : permits_.holder_of(ops_of(blocked->call).front().number);
  if (!holder || *holder == from) return {};
  return {{{*holder, Matter::Undo}}};
}

}  // namespace keyspan::sysv
