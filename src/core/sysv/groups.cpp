#include "sysv/groups.h"

#include <algorithm>

namespace keyspan::sysv {

bool names_several(std::span<const SemOp> ops) {
  return std::ranges::any_of(ops, [&](const SemOp& op) { return op.number != ops.front().number; });
}

void Groups::add(std::span<const SemOp> ops) {
  if (!names_several(ops)) return;
  for (const SemOp& op : ops) ++ties_[op.number];
}

void Groups::remove(std::span<const SemOp> ops) {
  if (!names_several(ops)) return;
  for (const SemOp& op : ops) {
    if (--ties_.at(op.number) == 0) loose_.push_back(op.number);
  }
}

void Groups::untie() {
  for (const uint16_t number : loose_) {
    if (const auto tie = ties_.find(number); tie != ties_.end() && tie->second == 0) ties_.erase(tie);
  }
  loose_.clear();
}

}  // namespace keyspan::sysv
