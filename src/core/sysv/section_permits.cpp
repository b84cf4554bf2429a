#include "sysv/section_permits.h"

#include <sys/sem.h>

#include <algorithm>

#include "base/probe.h"

namespace keyspan::sysv {

std::optional<SemOp> unlock_of(std::span<const SemOp> ops) {
  if (ops.empty()) return std::nullopt;
  const SemOp& last = ops.back();
  const bool lowers = ops.size() == 1 && last.change < 0 && last.change >= -kMaxSemaphoreValue;
  const bool excludes =
      ops.size() == 2 && ops.front().number == last.number && ops.front().change == 0 && last.change > 0;
  if (!lowers && !excludes) return std::nullopt;
  return SemOp{last.number, static_cast<int16_t>(-last.change), static_cast<int16_t>(last.flags & SEM_UNDO)};
}

bool asks_for_section(const Call& call) {
  return call.section && std::holds_alternative<Operate>(call.request) && unlock_of(ops_of(call));
}

// ---- At the home ----

void IssuedSectionPermits::note_call(const Call& call) {
  if (!asks_for_section(call)) return;
  Lock& lock = locks_[ops_of(call).front().number];
  if (lock.pause > 0) --lock.pause;
}

void IssuedSectionPermits::note_effect(const Call& call, Ticket latest) {
  for (const SemOp& op : ops_of(call)) {
    const auto found = locks_.find(op.number);
    if (found == locks_.end() || op.change == 0) continue;
    Lock& lock = found->second;
    // A brief hold's own unlock does not count, nor does a take that follows it.
    const bool was_brief = std::exchange(lock.brief, asks_for_section(call));
    if (!was_brief && !lock.brief) lock.in_order = latest;
  }
}

void IssuedSectionPermits::note_change(uint16_t number, Ticket latest) {
  if (const auto found = locks_.find(number); found != locks_.end()) found->second.in_order = latest;
}

bool IssuedSectionPermits::was_held_briefly(uint16_t number) const {
  const auto found = locks_.find(number);
  return found != locks_.end() && found->second.brief;
}

// While a call waits for a recall, no other lock begins, or it might never find them all gone.
bool IssuedSectionPermits::may_issue(uint16_t number) const {
  const auto found = locks_.find(number);
  if (found == locks_.end()) return recalled_ == 0;
  const Lock& lock = found->second;
  return lock.permits.empty() ? recalled_ == 0 && lock.pause == 0 : !lock.recalled;
}

void IssuedSectionPermits::issue(const Call& call, Ticket ticket) {
  Lock& lock = locks_[ops_of(call).front().number];
  lock.permits[ticket] = {call.from, call.subject.pid};
  lock.brief = false;
}

std::vector<uint16_t> IssuedSectionPermits::in_the_way_of(const Call& call) const {
  std::vector<uint16_t> numbers;
  const auto name = [&](uint16_t number) {
    const auto found = locks_.find(number);
    if (found != locks_.end() && !found->second.permits.empty()) numbers.push_back(number);
  };
  const auto* control = std::get_if<Control>(&call.request);
  if (control == nullptr) {
    for (const SemOp& op : ops_of(call)) name(op.number);
    return numbers;
  }
  switch (control->command) {
    case GETVAL:
    case GETALL:
    case GETNCNT:
    case GETZCNT:
      break;
    case GETPID:
    case SETVAL:
      name(static_cast<uint16_t>(control->number));
      break;
    default:
      for (const auto& [number, lock] : locks_) name(number);
  }
  return numbers;
}

void IssuedSectionPermits::recall_for(const Call& call, int32_t set, const StepContext& context) {
  for (const uint16_t number : in_the_way_of(call)) {
    Lock& lock = locks_.at(number);
    if (std::holds_alternative<Operate>(call.request) && !call.section) lock.pause = kPauseAfterRecall;
    if (std::exchange(lock.recalled, true)) continue;
    KS_PROBE("sysv: section permits are recalled");
    ++recalled_;
    for (const auto& [ticket, user] : lock.permits)
      context.tell(user.origin, 0, Recall{{set, number, ticket}});
  }
}

std::optional<IssuedSectionPermits::User> IssuedSectionPermits::end(const PermitName& name,
                                                                    std::optional<WallTime> last_section) {
  const auto found = locks_.find(name.number);
  if (found == locks_.end()) return std::nullopt;
  Lock& lock = found->second;
  const auto ended = lock.permits.extract(name.ticket);
  if (!ended) return std::nullopt;
  const bool is_latest = last_section >= lock.last_section;
  if (is_latest) lock.last_section = *last_section;
  tidy(lock);
  return is_latest ? std::optional(ended.mapped()) : std::nullopt;
}

std::vector<uint16_t> IssuedSectionPermits::expel(const Origin& origin) {
  std::vector<uint16_t> numbers;
  for (auto& [number, lock] : locks_) {
    if (absl::erase_if(lock.permits, [&](const auto& permit) { return permit.second.origin == origin; }) > 0)
      numbers.push_back(number);
    tidy(lock);
  }
  return numbers;
}

void IssuedSectionPermits::tidy(Lock& lock) {
  if (!lock.permits.empty()) return;
  lock.last_section = {};
  if (std::exchange(lock.recalled, false)) --recalled_;
}

// ---- On a node ----

PermitName HeldSectionPermits::add(const Invoke& lock, Ticket ticket) {
  const auto& operate = std::get<Operate>(lock.request);
  const PermitName name{operate.id, operate.ops.front().number, ticket};
  permits_[key_of(name)] = {lock.subject, operate};
  return name;
}

std::optional<PermitName> HeldSectionPermits::find(const Invoke& lock) const {
  const auto& [set, ops] = std::get<Operate>(lock.request);
  const uint16_t number = ops.front().number;
  const Subject& who = lock.subject;
  const auto end = permits_.upper_bound({set, number, UINT64_MAX});
  for (auto at = permits_.lower_bound({set, number, 0}); at != end; ++at) {
    const Held& held = at->second;
    if (!held.ending && held.subject.pid == who.pid && held.subject.undo == who.undo &&
        held.subject.credentials == who.credentials && held.lock.ops == ops)
      return PermitName{set, number, std::get<2>(at->first)};
  }
  return std::nullopt;
}

void HeldSectionPermits::begin(const PermitName& name) { ++permits_.at(key_of(name)).running; }

void HeldSectionPermits::end(const PermitName& name, std::optional<WallTime> ran_at) {
  const auto found = permits_.find(key_of(name));
  if (found == permits_.end() || found->second.running == 0) return;
  Held& held = found->second;
  --held.running;
  held.idle = 0;
  if (ran_at) held.last_section = ran_at;
}

void HeldSectionPermits::give_up(const Key& key, Held& held) {
  if (!std::exchange(held.ending, true)) ending_.push_back(key);
}

bool HeldSectionPermits::recall(const PermitName& name) {
  const auto found = permits_.find(key_of(name));
  if (found != permits_.end()) give_up(found->first, found->second);
  return found != permits_.end();
}

void HeldSectionPermits::give_up(UndoList list) {
  for (auto& [key, held] : permits_) {
    if (held.subject.undo == list) give_up(key, held);
  }
}

void HeldSectionPermits::give_up_idle() {
  for (auto& [key, held] : permits_) {
    if (held.running == 0 && ++held.idle >= kMostIdle) give_up(key, held);
  }
}

std::vector<Surrender> HeldSectionPermits::take_surrenders() {
  std::vector<Surrender> surrenders;
  std::erase_if(ending_, [&](const Key& key) {
    const auto found = permits_.find(key);
    if (found == permits_.end()) return true;
    if (found->second.running > 0) return false;
    surrenders.push_back({std::make_from_tuple<PermitName>(key), found->second.last_section});
    permits_.erase(found);
    return true;
  });
  return surrenders;
}

void HeldSectionPermits::drop_if(absl::FunctionRef<bool(int32_t set)> matches) {
  absl::erase_if(permits_, [&](const auto& entry) { return matches(entry.second.lock.id); });
}

}  // namespace keyspan::sysv
