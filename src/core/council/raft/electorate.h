#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "council/raft/raft_messages.h"

namespace keyspan::council {

// Who votes, and what makes a quorum of them.
//
// An entry that swaps one voter for another is joint: until the next entry that names voters, both have a
// vote, and a quorum is a majority of the old voters and of the new. Those who stay are that by themselves.
class Electorate {
 public:
  Electorate() = default;
  Electorate(const Voters& before, const Voters& after);

  const Voters& voters() const { return voters_; }
  bool is_joint() const { return leaving_ != kNoNode; }
  NodeId leaving() const { return leaving_; }

  // The highest value that a whole quorum has reached. Each quorum holds a voter at one of the `configured`
  // addresses, if any voter is at one. Requires voters.
  template <class Value, class Read>
  Value reached_by_quorum(Read read, const std::vector<Address>& configured) const {
    absl::InlinedVector<Value, 8> before;
    absl::InlinedVector<Value, 8> after;
    std::optional<Value> by_configured;
    for (const Voter& voter : voters_) {
      const Value value = read(voter);
      if (voter.node != joining_) before.push_back(value);
      if (voter.node != leaving_) after.push_back(value);
      if (std::ranges::count(configured, voter.address) > 0)
        by_configured = std::max(by_configured.value_or(value), value);
    }
    std::ranges::sort(before, std::greater());
    std::ranges::sort(after, std::greater());
    const Value by_most = std::min(before[before.size() / 2], after[after.size() / 2]);
    return std::min(by_most, by_configured.value_or(by_most));
  }

 private:
  Voters voters_;
  NodeId leaving_ = kNoNode;
  NodeId joining_ = kNoNode;
};

}  // namespace keyspan::council
