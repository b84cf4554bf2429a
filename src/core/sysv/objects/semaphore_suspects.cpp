// What waits while a node is suspected. Its machine may have lost power, and a program may know that before
// the expulsion. So nothing runs that the end of its processes could change.
//
// Most semops go on: whichever holders have died, they succeed, wake the same sleepers and leave the same
// values. So do most that sleep, since the undo wakes them.

#include <algorithm>

#include "sysv/objects/semaphore_set.h"
#include "sysv/rules.h"

namespace keyspan::sysv {
namespace {

constexpr Semaphores::Selection kAnySemaphore;

bool may_wait(const SemOp& op, const Call& call) {
  return (op.flags & IPC_NOWAIT) == 0 && call.interrupted == 0;
}

// A node that asks is alive, whatever the council thinks.
std::vector<Origin> suspects_besides(const Origin& asker, const StepContext& context) {
  std::vector<Origin> others(context.suspects.begin(), context.suspects.end());
  std::erase(others, asker);
  return others;
}

}  // namespace

bool SemaphoreSet::awaits_suspect(const Call& call, const StepContext& context) const {
  if (context.suspects.empty()) return false;
  if (const auto* control = std::get_if<Control>(&call.request))
    return awaits_suspect(call, *control, context);
  return refusal(call) == 0 && suspect_holds_around(ops_of(call), call.from, context) &&
         depends_on_ends(call, suspects_besides(call.from, context));
}

bool SemaphoreSet::suspect_could_serve(const Call& blocked, const StepContext& context) const {
  return suspect_holds_around(ops_of(blocked), blocked.from, context) &&
         !stays_blocked(ops_of(blocked), suspects_besides(blocked.from, context));
}

// If the suspect is expelled, its undo goes first.
bool SemaphoreSet::holds_up(const Undo& undo, const StepContext& context) const {
  return undo.deferred ||
         (undo.yields && has_list(undo) && suspect_holds_around(ops_to_undo(undo), undo.origin, context) &&
          depends_on_order(undo, suspects_besides(undo.origin, context)));
}

bool SemaphoreSet::hides_ends(const StepContext& context) const {
  return suspect_holds(kAnySemaphore, {}, context) || (counted_ > 0 && context.spaces.is_still(header.space));
}

bool SemaphoreSet::suspect_holds(Semaphores::Selection numbers, const Origin& asker,
                                 const StepContext& context) const {
  return std::ranges::any_of(context.suspects, [&](const Origin& suspect) {
    return suspect != asker && semaphores_.holds(suspect, numbers);
  });
}

// An undo reaches other semaphores through a sleeper that names several.
bool SemaphoreSet::suspect_holds_around(std::span<const SemOp> ops, const Origin& asker,
                                        const StepContext& context) const {
  if (!suspect_holds(kAnySemaphore, asker, context)) return false;
  std::vector<uint16_t> numbers;
  visit_groups(ops, [&](uint16_t number) { numbers.push_back(number); });
  std::ranges::sort(numbers);
  return suspect_holds(numbers, asker, context);
}

bool SemaphoreSet::awaits_suspect(const Call& call, const Control& control,
                                  const StepContext& context) const {
  const SemOp one{static_cast<uint16_t>(control.number)};
  const bool is_held = concerns_one_semaphore(control) ? suspect_holds_around({&one, 1}, call.from, context)
                                                       : suspect_holds(kAnySemaphore, call.from, context);
  const auto is_suspects = [&](const auto& entry) {
    const Call& blocked = entry.second.call;
    return blocked.from != call.from && context.suspects.contains(blocked.from) &&
           std::ranges::count(ops_of(blocked), one.number, &SemOp::number) > 0;
  };

  switch (stat_by_slot(control) != StatBySlot::No ? IPC_STAT : control.command) {
    case GETVAL:
    case GETALL:
    case GETPID:
    case IPC_STAT:
      return is_held;
    case SETVAL:
    case SETALL:
    case IPC_RMID:  // these erase the adjustments, which could only have woken someone first
      return is_held && !sleepers().empty();
    case GETNCNT:
    case GETZCNT:
      return stakes_.contains(one.number) && (is_held || std::ranges::any_of(sleepers(), is_suspects));
    default:
      return false;
  }
}

int64_t SemaphoreSet::value_before(std::span<const SemOp> ops, size_t index) const {
  int64_t value = semaphores_.value(ops[index].number);
  for (const SemOp& earlier : ops.first(index))
    value += earlier.number == ops[index].number ? earlier.change : 0;
  return value;
}

bool SemaphoreSet::depends_on_ends(const Call& call, Suspects suspects) const {
  const std::span<const SemOp> ops = ops_of(call);
  bool exposed = false;
  bool fragile = false;
  bool fails = false;
  for (size_t index = 0; index < ops.size() && !fails; ++index) {
    const SemOp& op = ops[index];
    const int64_t before = value_before(ops, index);
    const Exposure exposure = semaphores_.exposure(op.number, suspects);
    if (blocks(op, before) && may_wait(op, call)) return sleep_depends_on_ends(ops, suspects);
    if (stays_blocked(ops, suspects)) return false;
    fails = blocks(op, before) || before + op.change > kMaxSemaphoreValue;
    exposed |= exposure.any();
    fragile |= exposure.any() && (fails || is_fragile(op.number, before, op.change, exposure));
  }
  return fragile || (fails && exposed) || waking_depends_on_ends(ops, suspects);
}

// Whether it is a lone op that no undo of theirs could let through, even by way of another sleeper.
bool SemaphoreSet::stays_blocked(std::span<const SemOp> ops, Suspects suspects) const {
  const SemOp& op = ops.front();
  if (ops.size() > 1 || op.change > 0) return false;
  const auto found = stakes_.find(op.number);
  const Stake stake = found == stakes_.end() ? Stake() : found->second;
  const Exposure exposure = semaphores_.exposure(op.number, suspects);
  const int64_t value = semaphores_.value(op.number);
  return op.change == 0 ? stake.takes == 0 && value > exposure.fall
                        : stake.most_posted == 0 && value + exposure.rise + op.change < 0;
}

// A call that began after some ends must not be served by a state that they only passed through. There are
// such states between opposite undos, before a counted sleeper has enough, and between two sleepers' turns,
// which only a wait for zero can see.
bool SemaphoreSet::sleep_depends_on_ends(std::span<const SemOp> ops, Suspects suspects) const {
  Exposure sum;
  bool has_movers = false;
  visit_groups(ops, [&](uint16_t number) {
    const Exposure exposure = semaphores_.exposure(number, suspects);
    sum = {sum.rise + exposure.rise, sum.fall + exposure.fall};
    const auto stake = stakes_.find(number);
    has_movers |= stake != stakes_.end() && (stake->second.takes > 0 || stake->second.most_posted > 0);
  });
  const bool passing = (sum.rise > 0 && sum.fall > 0) || counted_ > 0 || (has_movers && !alters(ops));
  return sum.any() && passing;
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
bool SemaphoreSet::waking_depends_on_ends(std::span<const SemOp> ops, Suspects suspects) const {
  bool depends = false;
  const auto consider = [&](uint16_t number) {
    const auto found = stakes_.find(number);
    const Exposure exposure = semaphores_.exposure(number, suspects);
    if (found == stakes_.end() || !exposure.any()) return;
    const Stake& stake = found->second;
    const int64_t value = semaphores_.value(number);
    const bool at_risk = (exposure.fall > 0 && (stake.takes > 0 || value < exposure.fall)) ||
                         (exposure.rise > 0 && stake.zeros > 0) ||
                         value + exposure.rise + stake.reach > kMaxSemaphoreValue;
    depends |= at_risk || counted_ > 0;
  };
  visit_groups(ops, consider);
  return depends;
}

std::vector<SemOp> SemaphoreSet::ops_to_undo(const Undo& undo) const {
  std::vector<SemOp> ops;
  for (const uint16_t number : semaphores_.adjusted(undo))
    ops.push_back({number, static_cast<int16_t>(semaphores_.adjustment(semaphores_.name_of(undo), number))});
  return ops;
}

// A sleeper may have called after both ends, even if their own node has put them in order.
bool SemaphoreSet::depends_on_order(const Undo& undo, Suspects suspects) const {
  const std::vector<SemOp> ops = ops_to_undo(undo);
  const auto meets_opposite = [&](const SemOp& op) {
    const Exposure exposure = semaphores_.exposure(op.number, suspects);
    return (op.change > 0 ? exposure.fall : exposure.rise) > 0 &&
           is_fragile(op.number, semaphores_.value(op.number), op.change, exposure);
  };
  return std::ranges::any_of(ops, meets_opposite) || waking_depends_on_ends(ops, suspects);
}

}  // namespace keyspan::sysv
