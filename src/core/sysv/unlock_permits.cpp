#include "sysv/unlock_permits.h"

#include <sys/sem.h>

#include <algorithm>

#include "base/probe.h"
#include "sysv/rules.h"
#include "sysv/semaphore_set.h"

namespace keyspan::sysv {
namespace {

// The semaphores, among those of `permits`, on which a call on their set must not run meanwhile.
template <class Permits>
std::vector<uint16_t> in_the_way_of(const Invoke& invoke, const Permits& permits) {
  std::vector<uint16_t> numbers;
  const auto name = [&](uint16_t number) {
    if (permits.contains(number) && std::ranges::count(numbers, number) == 0) numbers.push_back(number);
  };
  if (const auto* operate = std::get_if<Operate>(&invoke.request)) {
    if (is_lone_take(operate->ops) && invoke.interrupted == 0) return {};
    for (const SemOp& op : operate->ops) name(op.number);
  } else if (const auto& control = std::get<Control>(invoke.request); concerns_one_semaphore(control)) {
    name(static_cast<uint16_t>(control.number));
  } else {
    for (const auto& [number, permit] : permits) numbers.push_back(number);
  }
  return numbers;
}

template <class Permits, class IsOwn>
bool gives_back(std::span<const SemOp> ops, const Permits& permits, const IsOwn& is_own) {
  return std::ranges::all_of(ops, [&](const SemOp& op) {
    const auto found = permits.find(op.number);
    return found != permits.end() && op.change == found->second.units && (op.flags & SEM_UNDO) != 0 &&
           is_own(found->second) && std::ranges::count(ops, op.number, &SemOp::number) == 1;
  });
}

}  // namespace

bool is_lock(std::span<const SemOp> ops) {
  return std::ranges::all_of(ops,
                             [](const SemOp& op) { return op.change < 0 && (op.flags & SEM_UNDO) != 0; });
}

// ---- At the home ----

Ticket IssuedPermits::issue(const Call& take, Ticket ticket) {
  if (recalled_ > 0) return 0;  // or the call that waits for those might never find them all gone
  if (pause_ > 0) {
    --pause_;
    return 0;
  }
  for (const SemOp& op : ops_of(take))
    permits_[op.number] = {{take.from, take.subject.undo}, ticket, -op.change};
  return ticket;
}

bool IssuedPermits::recall_for(const Call& call, int32_t set, const StepContext& context) {
  if (permits_.empty()) return false;
  const std::vector<uint16_t> numbers = in_the_way_of(call, permits_);
  for (const uint16_t number : numbers) {
    Issued& permit = permits_.at(number);
    if (std::exchange(permit.recalled, true)) continue;
    KS_PROBE("sysv: an unlock permit is recalled");
    ++recalled_;
    pause_ = kPauseAfterRecall;
    context.tell(permit.holder.first, 0, Recall{{set, number, permit.ticket}});
  }
  return !numbers.empty();
}

bool IssuedPermits::covers(const Call& give_back) const {
  const ListName own{give_back.from, give_back.subject.undo};
  return gives_back(ops_of(give_back), permits_, [&](const Issued& permit) { return permit.holder == own; });
}

std::optional<Origin> IssuedPermits::holder_of(uint16_t number) const {
  const auto found = permits_.find(number);
  return found == permits_.end() ? std::nullopt : std::optional(found->second.holder.first);
}

void IssuedPermits::end(uint16_t number) {
  if (const auto ended = permits_.extract(number); ended && ended.mapped().recalled) --recalled_;
}

void IssuedPermits::end(uint16_t number, Ticket ticket) {
  if (const auto found = permits_.find(number); found != permits_.end() && found->second.ticket == ticket)
    end(number);
}

// ---- On a node ----

std::unique_ptr<HeldPermits::Take> HeldPermits::take_in(const Invoke& invoke) {
  const auto* operate = std::get_if<Operate>(&invoke.request);
  if (operate == nullptr || !is_lock(operate->ops)) return nullptr;
  return std::make_unique<Take>(Take{invoke.subject, *operate});
}

void HeldPermits::add(const Take& take, Ticket ticket) {
  for (const SemOp& op : take.operate.ops)
    permits_[take.operate.id][op.number] = {take.subject, ticket, -op.change};
}

bool HeldPermits::redeem(const Invoke& invoke) {
  const auto* operate = std::get_if<Operate>(&invoke.request);
  const auto set = operate == nullptr ? permits_.end() : permits_.find(operate->id);
  const auto is_own = [&, &who = invoke.subject](const Held& permit) {
    const Subject& taker = permit.subject;
    return taker.pid == who.pid && taker.undo == who.undo && taker.credentials == who.credentials;
  };
  if (set == permits_.end() || !gives_back(operate->ops, set->second, is_own)) return false;
  for (const SemOp& op : operate->ops) set->second.erase(op.number);
  if (set->second.empty()) permits_.erase(set);
  return true;
}

std::vector<PermitName> HeldPermits::give_up_for(const Invoke& invoke) {
  const Target target = target_of(invoke.request);
  const auto set = permits_.find(target.id);
  const bool is_on_a_set = std::holds_alternative<Operate>(invoke.request) ||
                           (std::holds_alternative<Control>(invoke.request) && target.kind == Kind::Set);
  if (set == permits_.end() || !is_on_a_set) return {};
  std::vector<PermitName> names;
  for (const uint16_t number : in_the_way_of(invoke, set->second))
    names.push_back({target.id, number, set->second.at(number).ticket});
  for (const PermitName& name : names) drop(name);
  return names;
}

void HeldPermits::drop(const PermitName& name) {
  const auto set = permits_.find(name.set);
  if (set == permits_.end()) return;
  set->second.erase(name.number);
  if (set->second.empty()) permits_.erase(set);
}

void HeldPermits::drop_if(absl::FunctionRef<bool(int32_t set, UndoList list)> matches) {
  for (auto& [set, held] : permits_)
    absl::erase_if(held, [&, id = set](const auto& entry) { return matches(id, entry.second.subject.undo); });
  absl::erase_if(permits_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace keyspan::sysv
