#include "council/raft/electorate.h"

#include "council/context.h"

namespace keyspan::council {

Electorate::Electorate(const Voters& before, const Voters& after) : voters_(after) {
  const auto gone =
      std::ranges::find_if(before, [&](const Voter& voter) { return !has_voter(after, voter.node); });
  const auto come =
      std::ranges::find_if(after, [&](const Voter& voter) { return !has_voter(before, voter.node); });
  if (gone == before.end() || come == after.end()) return;
  leaving_ = gone->node;
  joining_ = come->node;
  voters_ = before;
  voters_.push_back(*come);
}

}  // namespace keyspan::council
