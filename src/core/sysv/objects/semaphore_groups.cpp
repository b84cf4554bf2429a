#include "sysv/objects/semaphore_groups.h"

#include <algorithm>
#include <utility>

namespace keyspan::sysv {

bool names_several(std::span<const SemOp> ops) {
  return std::ranges::any_of(ops, [&](const SemOp& op) { return op.number != ops.front().number; });
}

void SemaphoreGroups::add(std::span<const SemOp> ops) {
  if (!names_several(ops)) return;
  const auto size_of_group = [&](const SemOp& op) {
    return is_tied(op.number) ? members(of(op.number)).size() : 0;
  };
  const uint16_t anchor = std::ranges::max(ops, {}, size_of_group).number;
  const Id group = is_tied(anchor) ? of(anchor) : --last_id_;
  for (const SemOp& op : ops) {
    if (is_tied(op.number) && of(op.number) != group) merge(of(op.number), group);
    Tie& tie = ties_[op.number];
    tie = {group, tie.ops + 1};
    tied_[group].members.insert(op.number);
  }
}

void SemaphoreGroups::merge(Id from, Id into) {
  Tied gone = std::move(tied_.extract(from).mapped());
  for (const uint16_t number : gone.members) ties_.at(number).group = into;
  Tied& kept = tied_.at(into);
  kept.members.merge(gone.members);
  kept.loose.insert(kept.loose.end(), gone.loose.begin(), gone.loose.end());
}

void SemaphoreGroups::remove(std::span<const SemOp> ops) {
  if (!names_several(ops)) return;
  for (const SemOp& op : ops) {
    Tie& tie = ties_.at(op.number);
    if (--tie.ops == 0) tied_.at(tie.group).loose.push_back(op.number);
  }
}

void SemaphoreGroups::untie(Id group) {
  const auto found = tied_.find(group);
  if (found == tied_.end()) return;
  for (const uint16_t number : std::exchange(found->second.loose, {})) {
    if (const auto tie = ties_.find(number); tie != ties_.end() && tie->second.ops == 0) {
      ties_.erase(tie);
      found->second.members.erase(number);
    }
  }
  if (found->second.members.empty()) tied_.erase(found);
}

}  // namespace keyspan::sysv
