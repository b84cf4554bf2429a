#include "sysv/objects/semaphores.h"

#include <sys/sem.h>

#include <algorithm>
#include <cerrno>

namespace keyspan::sysv {
namespace {

// Each side skips to the other's next number, so long runs that do not meet cost one step.
bool adjusts_any(const absl::btree_map<uint16_t, int16_t>& adjustments, std::span<const uint16_t> numbers) {
  for (auto number = numbers.begin(); number != numbers.end();) {
    const auto next = adjustments.lower_bound(*number);
    if (next == adjustments.end()) return false;
    if (next->first == *number) return true;
    number = std::lower_bound(number, numbers.end(), next->first);
  }
  return false;
}

}  // namespace

bool alters(std::span<const SemOp> ops) {
  return std::ranges::any_of(ops, [](const SemOp& op) { return op.change != 0; });
}

bool is_lone_take(std::span<const SemOp> ops) {
  return ops.size() == 1 && ops.front().change < 0 && (ops.front().flags & IPC_NOWAIT) == 0;
}

int32_t Semaphores::adjustment(const ListName& name, uint16_t number) const {
  auto list = lists_.find(name);
  if (list == lists_.end()) return 0;
  auto found = list->second.by_number.find(number);
  return found == list->second.by_number.end() ? 0 : found->second;
}

void Semaphores::visit_holders(absl::FunctionRef<void(const Holder&)> visit) const {
  for (const ListName& owner : holding_) {
    const Adjustments& list = lists_.at(owner);
    for (auto [number, adjustment] : list.by_number) visit({owner.first, list.pid, number, adjustment});
  }
}

Exposure Semaphores::exposure(uint16_t number, std::span<const Origin> origins) const {
  Exposure sum;
  for (const Origin& origin : origins) {
    for (auto name = holding_.lower_bound({origin, 0}); name != holding_.end() && name->first == origin;
         ++name)
      sum.add(adjustment(*name, number), +1);
  }
  return sum;
}

bool Semaphores::holds(const Origin& origin, Selection numbers) const {
  for (auto name = holding_.lower_bound({origin, 0}); name != holding_.end() && name->first == origin;
       ++name) {
    if (!numbers || adjusts_any(lists_.at(*name).by_number, *numbers)) return true;
  }
  return false;
}

bool Semaphores::adjust(const ListName& name, uint16_t number, int32_t change) {
  auto& by_number = lists_[name].by_number;
  const auto entry = by_number.try_emplace(number).first;
  const int32_t before = entry->second;
  const bool fits = std::in_range<int16_t>(before + change);
  const int32_t after = fits ? before + change : before;
  if (number >= exposures_.size()) exposures_.resize(number + 1);
  exposures_[number].add(before, -1);
  exposures_[number].add(after, +1);
  if (after != 0) {
    entry->second = static_cast<int16_t>(after);
    holding_.insert(name);
  } else {
    by_number.erase(entry);
    if (by_number.empty()) holding_.erase(name);
  }
  return fits;
}

int64_t Semaphores::footprint() const {
  constexpr size_t kBytesPerExposure = 16;
  return static_cast<int64_t>(size() * (sizeof(uint16_t) + sizeof(int32_t)) +
                              exposures_.size() * kBytesPerExposure);
}

// As on Linux, a list is paid for in full when it is opened, so giving back a lock never needs memory.
int64_t Semaphores::list_bytes(Uid opener) const {
  constexpr size_t kBytesPerList = 160;
  const auto lists = openers_.find(opener);
  if (lists == openers_.end()) return 0;
  return static_cast<int64_t>(lists->second * (kBytesPerList + size() * sizeof(int16_t)));
}

bool Semaphores::reaches_far(const Call& call) const {
  constexpr size_t kFewExposures = 256;
  return std::ranges::any_of(ops_of(call), [&](const SemOp& op) {
    return (op.flags & SEM_UNDO) != 0 && op.number < size() && op.number >= exposures_.size() + kFewExposures;
  });
}

void Semaphores::open_undo_list(const Call& call) {
  if (opens_list(call)) ++openers_[list_of(call).opener = call.subject.credentials.uid];
  list_of(call).pid = call.subject.pid;
}

Semaphores::Attempt Semaphores::attempt(const Call& call) {
  const std::span<const SemOp> ops = ops_of(call);
  for (uint32_t index = 0; index < ops.size(); ++index) {
    const SemOp& op = ops[index];
    const int32_t value = values_[op.number] + op.change;
    Attempt outcome;
    if (op.change == 0 ? value != 0 : value < 0) {
      outcome = (op.flags & IPC_NOWAIT) != 0 ? Attempt{EAGAIN, std::nullopt} : Attempt{0, index};
    } else if (value > kMaxSemaphoreValue ||
               ((op.flags & SEM_UNDO) != 0 &&
                !adjust({call.from, call.subject.undo}, op.number, -op.change))) {
      outcome.error = ERANGE;
    }
    if (!outcome.applied()) {
      revert(call, ops.first(index));
      return outcome;
    }
    values_[op.number] = value;
  }
  return {};
}

void Semaphores::sign(const Call& call) {
  for (const SemOp& op : ops_of(call)) sign(op.number, call.subject.pid);
}

void Semaphores::sign(uint16_t number, int32_t pid) {
  void_signatures(number);
  pids_[number] = pid;
}

void Semaphores::sign_reserved(uint16_t number, Ticket place, int32_t pid) {
  if (!reserved_.contains({number, place})) return;
  void_signatures(number, place);
  pids_[number] = pid;
}

bool Semaphores::awaits_signature(uint16_t number) const {
  const auto next = reserved_.lower_bound({number, 0});
  return next != reserved_.end() && next->first == number;
}

void Semaphores::void_signatures(uint16_t number, Ticket up_to) {
  if (!reserved_.empty())
    reserved_.erase(reserved_.lower_bound({number, 0}), reserved_.upper_bound({number, up_to}));
}

void Semaphores::set(uint16_t number, uint16_t value, int32_t pid) {
  values_[number] = value;
  pids_[number] = pid;
  void_signatures(number);
  absl::erase_if(holding_, [&](const ListName& name) {
    auto& by_number = lists_.at(name).by_number;
    by_number.erase(number);
    return by_number.empty();
  });
  if (number < exposures_.size()) exposures_[number] = {};
}

void Semaphores::set_all(std::vector<uint16_t> values, int32_t pid) {
  values_ = std::move(values);
  std::ranges::fill(pids_, pid);
  reserved_.clear();
  for (const ListName& name : std::exchange(holding_, {})) lists_.at(name).by_number.clear();
  exposures_.clear();
}

std::optional<std::vector<uint16_t>> Semaphores::apply_one(const Undo& undo) {
  auto list = find_list(undo);
  if (list == lists_.end()) return std::nullopt;
  std::vector<uint16_t> changed = adjusted(undo);
  for (const uint16_t number : changed) {
    const int16_t adjustment = list->second.by_number.at(number);
    values_[number] = std::clamp(values_[number] + adjustment, 0, kMaxSemaphoreValue);
    exposures_[number].add(adjustment, -1);
    sign(number, undo.list ? undo.pid : list->second.pid);
  }
  holding_.erase(list->first);
  auto end = list;
  do {  // an expelled node may have millions
    if (const Uid opener = end->second.opener; --openers_.at(opener) == 0) openers_.erase(opener);
    ++end;
  } while (!undo.list && end != lists_.end() && end->first.first == undo.origin &&
           end->second.by_number.empty());
  lists_.erase(list, end);
  return changed;
}

std::vector<uint16_t> Semaphores::adjusted(const Undo& undo) const {
  std::vector<uint16_t> numbers;
  if (const auto list = find_list(undo); list != lists_.end()) {
    for (auto [number, adjustment] : list->second.by_number) numbers.push_back(number);
  }
  return numbers;
}

Semaphores::Lists::const_iterator Semaphores::find_list(const Undo& undo) const {
  if (undo.list) return lists_.find({undo.origin, *undo.list});
  auto first = lists_.lower_bound({undo.origin, 0});
  return first != lists_.end() && first->first.first == undo.origin ? first : lists_.end();
}

void Semaphores::revert(const Call& call, std::span<const SemOp> ops) {
  // Last to first, so that no adjustment passes through a value that it never had.
  for (size_t index = ops.size(); index-- > 0;) {
    const SemOp& op = ops[index];
    values_[op.number] -= op.change;
    if ((op.flags & SEM_UNDO) != 0) adjust({call.from, call.subject.undo}, op.number, op.change);
  }
}

}  // namespace keyspan::sysv
