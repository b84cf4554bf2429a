// Which calls earn a permit, and how a set hears of what was done under one.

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
  if (counted_ > 0 || sections_.any_recalled() || !is_lock(ops_of(take)) ||
      !std::ranges::all_of(ops_of(take), is_sole_holder))
    return 0;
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

void SemaphoreSet::take_back(const Surrender& surrender) {
  const PermitName& name = surrender.permit;
  permits_.end(name.number, name.ticket);
  zero_permits_.end(name);
  const std::optional<IssuedSectionPermits::User> last = sections_.end(name, surrender.last_section);
  if (!last) return;
  semaphores_.sign(name.number, last->origin, last->pid);
  otime_ = std::max(otime_, seconds_of(*surrender.last_section));
}

void SemaphoreSet::end_permits_of(const Origin& expelled) {
  zero_permits_.expel(expelled);
  for (const uint16_t number : sections_.expel(expelled)) semaphores_.doubt_signature(number);
}

// Whether nothing but a call could change the semaphore, or has a claim on it.
bool SemaphoreSet::may_share(uint16_t number) const {
  return sections_.may_issue(number) && !permits_.any_recalled() && !permits_.holder_of(number) &&
         log_of(number) == nullptr && !semaphores_.exposure(number, {}).any();
}

bool SemaphoreSet::would_take(const Call& call) {
  const bool applied = semaphores_.attempt(call).applied();
  if (applied) semaphores_.revert(call);
  return applied;
}

bool SemaphoreSet::earns_section_permit(const Call& call) {
  if (!asks_for_section(call) || refusal(call) != 0) return false;
  const uint16_t number = ops_of(call).front().number;
  return !stakes_.contains(number) && may_share(number) && would_take(call);
}

void SemaphoreSet::issue_section_permit(const Call& call, const StepContext& context) {
  const Ticket ticket = next_ticket();
  sections_.issue(call, ticket);
  context.tell(call.from, call.id, SectionPermit{ticket});
}

// Their sections may then run in any order, so none must have been counted, or have waited for long.
void SemaphoreSet::share_among_sleepers(const Call& unlock, const StepContext& context) {
  const uint16_t number = ops_of(unlock).front().number;
  if (ops_of(unlock).size() > 1 || !stakes_.contains(number) || !sections_.was_held_briefly(number) ||
      !may_share(number))
    return;
  std::vector<Ticket> waiting;
  for (const auto& [ticket, blocked] : sleepers()) {
    if (std::ranges::count(ops_of(blocked.call), number, &SemOp::number) == 0) continue;
    if (!asks_for_section(blocked.call) || blocked.counted || sections_.keeps_its_turn(number, ticket) ||
        !would_take(blocked.call))
      return;
    waiting.push_back(ticket);
  }
  KS_PROBE("sysv: a lock's sleepers all get section permits");
  for (const Ticket ticket : waiting) issue_section_permit(remove(ticket), context);
}

// No sleeper, offer or undo may be able to touch the semaphore, since those cannot wait for a recall.
void SemaphoreSet::follow_barrier(const Call& applied, const StepContext& context) {
  const SemOp& op = ops_of(applied).front();
  if (ops_of(applied).size() != 1 || op.change > 0 || !zero_permits_.follows(op.number)) return;
  const int32_t value = semaphores_.value(op.number);
  if (op.change < 0) zero_permits_.note_take(applied, value);
  const auto stake = stakes_.find(op.number);
  const bool may_be_raised = stake != stakes_.end() && stake->second.most_posted > 0;
  if (value == 0 && !may_be_raised && !groups_.is_tied(op.number) && !sections_.is_in_the_way_of(applied) &&
      log_of(op.number) == nullptr && !semaphores_.exposure(op.number, {}).any()) {
    zero_permits_.consider(op.number, header, next_ticket(), context);
  }
}

// As with an unlock, nothing that waits can bear on it. It must pass them, or it might find a later value.
bool SemaphoreSet::pass_at_zero(const Call& call, const StepContext& context) {
  const std::optional<uint16_t> number = awaited_zero(call);
  if (!number || *number >= size()) return false;
  if (!zero_permits_.note_arrival(call, semaphores_.value(*number)) || refusal(call) != 0) return false;
  KS_CHECK(semaphores_.value(*number) == 0);
  semaphores_.note_arrival(call.arrived);
  semaphores_.sign(call);
  otime_ = context.now();
  context.reply(call, 0);
  return true;
}

Demand SemaphoreSet::demand(const Origin& from, const Ping& ping) const {
  const Sleeper* blocked = find_sleeper(from, ping.sleeper);
  const std::optional<Origin> holder =
      blocked == nullptr ? std::nullopt : permits_.holder_of(ops_of(blocked->call).front().number);
  if (!holder || *holder == from) return {};
  return {{{*holder, Matter::Undo}}};
}

}  // namespace keyspan::sysv
