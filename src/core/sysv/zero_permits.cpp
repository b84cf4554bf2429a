#include "sysv/zero_permits.h"

#include <sys/sem.h>

#include <algorithm>

#include "base/probe.h"
#include "sysv/permissions.h"
#include "sysv/semaphore_set.h"

namespace keyspan::sysv {
namespace {

// Whether the call could change the semaphore or who may read it, or tell whether a wait for it has been
// made.
bool concerns(const Call& call, uint16_t number) {
  if (const auto* operate = std::get_if<Operate>(&call.request))
    return std::ranges::count(operate->ops, number, &SemOp::number) > 0;
  const auto& control = std::get<Control>(call.request);
  if (control.command == GETPID || control.command == SETVAL) return control.number == number;
  return !concerns_one_semaphore(control) && control.command != GETALL;
}

}  // namespace

std::optional<uint16_t> awaited_zero(const Invoke& invoke) {
  const auto* operate = std::get_if<Operate>(&invoke.request);
  if (operate == nullptr || operate->ops.size() != 1) return std::nullopt;
  const SemOp& op = operate->ops.front();
  return op.change == 0 && (op.flags & SEM_UNDO) == 0 ? std::optional(op.number) : std::nullopt;
}

// ---- At the home ----

bool IssuedZeroPermits::note_arrival(const Call& wait, int32_t value) {
  const uint16_t number = ops_of(wait).front().number;
  last_waits_[wait.from] = std::max(last_waits_[wait.from], wait.id);
  Barrier& barrier = barriers_.try_emplace(number, Barrier{.left = value}).first->second;
  if (barrier.takers.erase({wait.from, wait.subject.tid}) > 0) {
    --takers_;
    barrier.proven |= value == 0 && barrier.takers.empty();
  }
  const auto permit = permits_.find(number);
  return permit != permits_.end() && permit->second.holder == wait.from;
}

void IssuedZeroPermits::note_take(const Call& take, int32_t value) {
  const auto found = barriers_.find(ops_of(take).front().number);
  if (found == barriers_.end()) return;
  Barrier& barrier = found->second;
  if (value >= std::exchange(barrier.left, value)) {  // it has been raised, so a new round begins
    barrier.proven &= barrier.takers.empty();
    takers_ -= std::exchange(barrier.takers, {}).size();
  }
  if (barrier.takers.emplace(take.from, take.subject.tid).second) ++takers_;
}

void IssuedZeroPermits::consider(uint16_t number, const Header& set, Ticket ticket,
                                 const StepContext& context) {
  const auto& [takers, left, proven] = barriers_.at(number);
  if (!proven || takers.empty() || permits_.contains(number)) return;
  const Origin last = takers.begin()->first;
  if (takers.rbegin()->first != last || context.suspects.contains(last)) return;
  // Or the call that waits for those might never find them all gone.
  if (std::ranges::any_of(permits_, [](const auto& entry) { return entry.second.recalled; })) return;
  permits_[number] = {last, ticket};
  context.tell(
      last, 0,
      ZeroPermit{{set.id, number, ticket}, set, last_waits_[last], static_cast<uint32_t>(takers.size())});
}

bool IssuedZeroPermits::recall_for(const Call& call, int32_t set, const StepContext& context) {
  bool any = false;
  for (auto& [number, permit] : permits_) {
    if (!concerns(call, number)) continue;
    any = true;
    if (std::exchange(permit.recalled, true)) continue;
    KS_PROBE("sysv: a zero permit is recalled");
    Barrier& barrier = barriers_.at(number);
    takers_ -= std::exchange(barrier.takers, {}).size();
    barrier.proven = false;
    context.tell(permit.holder, 0, Recall{{set, number, permit.ticket}});
  }
  return any;
}

void IssuedZeroPermits::end(const PermitName& name) {
  const auto found = permits_.find(name.number);
  if (found != permits_.end() && found->second.ticket == name.ticket) permits_.erase(found);
}

void IssuedZeroPermits::expel(const Origin& origin) {
  last_waits_.erase(origin);
  absl::erase_if(permits_, [&](const auto& entry) { return entry.second.holder == origin; });
  for (auto& [number, barrier] : barriers_)
    takers_ -= absl::erase_if(barrier.takers, [&](const auto& taker) { return taker.first == origin; });
}

int64_t IssuedZeroPermits::footprint() const {
  constexpr int64_t kBytesPerBarrier = 64;
  constexpr int64_t kBytesPerTaker = 32;
  return std::ssize(barriers_) * kBytesPerBarrier + takers_ * kBytesPerTaker;
}

// ---- On a node ----

std::unique_ptr<HeldZeroPermits::Wait> HeldZeroPermits::wait_in(const Invoke& invoke) {
  const std::optional<uint16_t> number = awaited_zero(invoke);
  if (!number) return nullptr;
  return std::make_unique<Wait>(
      Wait{invoke.id, std::get<Operate>(invoke.request).id, *number, invoke.subject.credentials});
}

HeldZeroPermits::Use HeldZeroPermits::use(const Wait& wait) {
  const auto found = permits_.find({wait.set, wait.number});
  if (found == permits_.end()) return {};
  ZeroPermit& permit = found->second;
  Use use{wait.credentials.space == permit.set.space && permits(permit.set, wait.credentials, kRead)};
  if (--permit.waits > 0) return use;
  use.spent = permit.name;
  permits_.erase(found);
  return use;
}

void HeldZeroPermits::drop_if(absl::FunctionRef<bool(int32_t set)> matches) {
  absl::erase_if(permits_, [&](const auto& entry) { return matches(entry.first.first); });
}

}  // namespace keyspan::sysv
