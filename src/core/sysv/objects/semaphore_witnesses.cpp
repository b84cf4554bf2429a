// Which calls on a set could come out differently if a process had ended or stopped, and who would know.
//
// Most semops cannot: whichever holders have died, they succeed, wake the same sleepers and leave the same
// values. Nor do most that sleep, since the undo wakes them. So a lock and its unlock,
// and a counter that stays clear of zero, ask nobody.

#include <algorithm>

#include "base/probe.h"
#include "sysv/objects/semaphore_set.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

constexpr Semaphores::Selection kAnySemaphore;

bool may_wait(const SemOp& op, const Call& call) {
  return (op.flags & IPC_NOWAIT) == 0 && call.interrupted == 0;
}

}  // namespace

Demand SemaphoreSet::demand(const Call& call, const StepContext& context) const {
  const auto* control = std::get_if<Control>(&call.request);
  if (control != nullptr) return {witnesses_of(call, *control, context)};
  if (!semaphores_.ever_adjusted() || refusal(call) != 0) return {};
  const Reliance reliance = reliance_of(call);
  if (reliance == Reliance::None || (reliance == Reliance::Order && spare_questions_ == 0)) return {};
  // Its own node has reported the ends before the call, but a later one may have led to an earlier arrival.
  std::vector<Witness> witnesses = holders_around(ops_of(call), {call.from, call.subject.undo});
  if (reliance == Reliance::Order) return {others(call.from, std::move(witnesses)), Demand::Force::Once};
  return {std::move(witnesses)};
}

Demand SemaphoreSet::demand(const Origin& from, const Update& interrupt) const {
  const Sleeper* blocked = find_sleeper(from, interrupt.call);
  if (blocked == nullptr) return {};
  return {holders_around(ops_of(blocked->call), {from, blocked->call.subject.undo})};
}

// A holder whose node has crashed ended long before its undo comes. If that node is expelled, it goes first.
Demand SemaphoreSet::demand(const Undo& undo) const {
  if (!undo.list || !has_list(undo) || !depends_on_order(undo)) return {};
  return {others(undo.origin, holders_around(ops_to_undo(undo), semaphores_.name_of(undo)))};
}

Demand SemaphoreSet::demand_after(const Undo& undo) const {
  if (spare_questions_ == 0 || semaphores_.adjusted(undo).empty()) return {};
  return {holders(kAnySemaphore, {undo.origin, undo.list.value_or(0)}), Demand::Force::Loose};
}

// The death or stop of a counted sleeper is an end too, whose order with an undo decides whether it is
// served.
Demand SemaphoreSet::note_withdrawal(const Origin& from, CallId call, Ticket arrived) {
  const Sleeper* leaving = find_sleeper(from, call);
  if (leaving == nullptr || !leaving->counted) return {};
  ends_in_doubt_ |= leaving->has_offer() && (leaving->offer.id.number <= last_offer_of_end_ ||
                                             std::ranges::any_of(owed_, &Owed::for_end));
  Demand demand{holders_around(ops_of(leaving->call), {from, leaving->call.subject.undo}),
                Demand::Force::Loose};
  if (!demand.witnesses.empty()) fragile_end_ = arrived;
  return demand;
}

std::vector<Witness> SemaphoreSet::others(const Origin& origin, std::vector<Witness> witnesses) {
  std::erase_if(witnesses, [&](const Witness& witness) { return witness.origin == origin; });
  return witnesses;
}

std::vector<Witness> SemaphoreSet::holders(Semaphores::Selection numbers, const ListName& except) const {
  std::vector<Witness> witnesses;
  for (const Origin& origin : semaphores_.origins(numbers, except))
    witnesses.push_back({origin, Matter::Undo});
  return witnesses;
}

// An undo reaches other semaphores through a sleeper that names several.
std::vector<Witness> SemaphoreSet::holders_around(std::span<const SemOp> ops, const ListName& except) const {
  std::vector<uint16_t> held;
  visit_groups(ops, [&](uint16_t number) {
    if (semaphores_.exposure(number, except).any()) held.push_back(number);
  });
  std::ranges::sort(held);
  return holders(held, except);
}

std::vector<Witness> SemaphoreSet::witnesses_of(const Call& call, const Control& control,
                                                const StepContext& context) const {
  const ListName own{call.from, call.subject.undo};
  const SemOp one{static_cast<uint16_t>(control.number)};
  const auto holders_here = [&] {
    return concerns_one_semaphore(control) ? holders_around({&one, 1}, own) : holders(kAnySemaphore, own);
  };
  const auto with_sleepers = [&](const auto& matters) {
    std::vector<Witness> witnesses = holders_here();
    for (const auto& [ticket, blocked] : sleepers()) {
      if (matters(blocked)) witnesses.push_back({blocked.call.from, Matter::Sleepers});
    }
    return witnesses;
  };

  switch (stat_by_slot(control) != StatBySlot::No ? IPC_STAT : control.command) {
    case GETVAL:
    case GETALL:
    case GETPID:
      return holders_here();
    case SETVAL:
    case SETALL:  // these erase the adjustments, which could only have woken someone first
      return sleepers().empty() ? std::vector<Witness>() : holders_here();
    case GETNCNT:
    case GETZCNT:
      if (!stakes_.contains(one.number)) return {};
      return with_sleepers([&](const Sleeper& blocked) {
        return std::ranges::count(ops_of(blocked.call), one.number, &SemOp::number) > 0;
      });
    case IPC_RMID:
      if (sleepers().empty()) return {};
      return with_sleepers([](const Sleeper& blocked) { return blocked.counted; });
    case IPC_STAT: {  // the end of any list sets sem_otime
      std::vector<Witness> witnesses;
      if (otime_ == context.now()) return witnesses;
      for (const Origin& origin : semaphores_.all_origins()) witnesses.push_back({origin, Matter::Undo});
      return others(call.from, std::move(witnesses));
    }
    default:
      return {};
  }
}

int64_t SemaphoreSet::value_before(std::span<const SemOp> ops, size_t index) const {
  int64_t value = semaphores_.value(ops[index].number);
  for (const SemOp& earlier : ops.first(index))
    value += earlier.number == ops[index].number ? earlier.change : 0;
  return value;
}

SemaphoreSet::Reliance SemaphoreSet::reliance_of(const Call& call) const {
  const std::span<const SemOp> ops = ops_of(call);
  const ListName own{call.from, call.subject.undo};
  bool exposed = false;
  bool fragile = false;
  bool fails = false;
  for (size_t index = 0; index < ops.size() && !fails; ++index) {
    const SemOp& op = ops[index];
    const int64_t before = value_before(ops, index);
    const Exposure exposure = semaphores_.exposure(op.number, own);
    if (blocks(op, before) && may_wait(op, call)) return reliance_of_sleep(ops, own);
    fails = blocks(op, before) || before + op.change > kMaxSemaphoreValue;
    exposed |= exposure.any();
    fragile |= exposure.any() && (fails || is_fragile(op.number, before, op.change, exposure));
  }
  if (fragile || (fails && exposed)) return Reliance::Outcome;
  return std::max(reliance_on_sleepers(ops, own), exposed ? Reliance::Order : Reliance::None);
}

// A call that began after some ends must not be served by a state that they only passed through. There are
// such states between opposite undos, before a counted sleeper has enough, and between two sleepers' turns,
// which only a wait for zero can see.
SemaphoreSet::Reliance SemaphoreSet::reliance_of_sleep(std::span<const SemOp> ops,
                                                       const ListName& own) const {
  Exposure sum;
  bool has_movers = false;
  visit_groups(ops, [&](uint16_t number) {
    const Exposure exposure = semaphores_.exposure(number, own);
    sum = {sum.rise + exposure.rise, sum.fall + exposure.fall};
    const auto stake = stakes_.find(number);
    has_movers |= stake != stakes_.end() && (stake->second.takes > 0 || stake->second.most_posted > 0);
  });
  const bool passing = (sum.rise > 0 && sum.fall > 0) || counted_ > 0 || (has_movers && !alters(ops));
  return sum.any() && passing ? Reliance::Outcome : Reliance::None;
}

void SemaphoreSet::visit_groups(std::span<const SemOp> ops, absl::FunctionRef<void(uint16_t)> visit) const {
  absl::btree_set<SemaphoreGroups::Id> seen;
  for (const SemOp& op : ops) {
    if (!groups_.is_tied(op.number)) {
      visit(op.number);
    } else if (const SemaphoreGroups::Id group = groups_.of(op.number); seen.insert(group).second) {
      std::ranges::for_each(groups_.members(group), visit);
    }
  }
}

// Whether the change could fail after some undo, be clamped away, or hide a zero from a sleeper.
bool SemaphoreSet::is_fragile(uint16_t number, int64_t before, int64_t change, Exposure exposure) const {
  const int64_t value = semaphores_.value(number);
  if (change == 0) return exposure.rise > 0 || value != 0;
  const auto stake = stakes_.find(number);
  return std::min(value, before + change) < exposure.fall ||
         std::max(value, before + change) + exposure.rise > kMaxSemaphoreValue ||
         (change > 0 && exposure.fall > 0 && stake != stakes_.end() && stake->second.zeros > 0);
}

// The outcome depends on a sleeper if some undo could keep it from being served. If the undo could only have
// served it sooner, it is as if it had called a little later, unless a count has shown that it did not.
SemaphoreSet::Reliance SemaphoreSet::reliance_on_sleepers(std::span<const SemOp> ops,
                                                          const ListName& own) const {
  Reliance reliance = Reliance::None;
  const auto consider = [&](uint16_t number) {
    const auto found = stakes_.find(number);
    const Exposure exposure = semaphores_.exposure(number, own);
    if (found == stakes_.end() || !exposure.any()) return;
    const Stake& stake = found->second;
    const int64_t value = semaphores_.value(number);
    const bool at_risk = (exposure.fall > 0 && (stake.takes > 0 || value < exposure.fall)) ||
                         (exposure.rise > 0 && stake.zeros > 0) ||
                         value + exposure.rise + stake.reach > kMaxSemaphoreValue;
    reliance = std::max(reliance, at_risk || counted_ > 0 ? Reliance::Outcome : Reliance::Order);
  };
  visit_groups(ops, consider);
  return reliance;
}

std::vector<SemOp> SemaphoreSet::ops_to_undo(const Undo& undo) const {
  std::vector<SemOp> ops;
  for (const uint16_t number : semaphores_.adjusted(undo))
    ops.push_back({number, static_cast<int16_t>(semaphores_.adjustment(semaphores_.name_of(undo), number))});
  return ops;
}

// A sleeper may have called after both ends, even if their own node has put them in order.
bool SemaphoreSet::depends_on_order(const Undo& undo) const {
  const ListName own = semaphores_.name_of(undo);
  const std::vector<SemOp> ops = ops_to_undo(undo);
  const auto meets_opposite = [&](const SemOp& op) {
    const Exposure exposure = semaphores_.exposure(op.number, own);
    return (op.change > 0 ? exposure.fall : exposure.rise) > 0 &&
           is_fragile(op.number, semaphores_.value(op.number), op.change, exposure);
  };
  return std::ranges::any_of(ops, meets_opposite) || reliance_on_sleepers(ops, own) == Reliance::Outcome;
}

// Two ends that are both reported cannot be ordered by asking. Notes when their order could matter.
void SemaphoreSet::check_order(const Undo& undo) {
  if (semaphores_.adjusted(undo).empty()) return;
  if (fragile_end_ > undo.vouched) {
    KS_PROBE("sysv: two ends may have been applied out of order");
    ends_in_doubt_ = true;
  }
  if (depends_on_order(undo)) fragile_end_ = undo.arrived;
}

}  // namespace keyspan::sysv
