#pragma once

#include <optional>

#include "council/membership/roster.h"

namespace keyspan::council {

// Whether the last working voter at these addresses is draining, or has left the map. No quorum then needs
// one. A crash or a cut cannot bring that about, since that voter must itself have committed it.
bool have_retired(const std::vector<Address>& configured, const Voters& voters, const State& state);

// Keeps as many live voters as there are configured addresses, and at those addresses when it can.
//
// A dead voter is swapped for a new one, so that no quorum needs the newcomer. A live one goes after the new
// one is added. Three never become two, so two of the old voters store each change, and one bad disk cannot
// hide it from a recovery. The last working voter at a configured address keeps its seat until it drains,
// since no quorum can do without it.
class Seating {
 public:
  Seating(Context& context, Raft& raft, const Ledger& ledger, Roster& roster)
      : context_(context), raft_(raft), ledger_(ledger), roster_(roster) {}

  // Takes at most one step. Requires an idle Raft, which may not lead afterwards.
  void review();

  // Whether the council can do without this node, if it stops now.
  bool can_spare(NodeId node) const;

 private:
  // From worst to best.
  enum class Fitness : uint8_t { Dead, Ailing, Leaving, Substitute, Configured };

  Fitness fitness(NodeId node, const Address& address) const;
  Fitness fitness_of_voter(const Voter& voter) const;
  bool is_last_configured(const Voter& voter) const;
  bool keeps_retirement(const Voter& voter) const;
  bool may_be_recovering(const Voter& voter) const;
  std::optional<Voter> best_candidate() const;
  void seat(const Voter& candidate);
  void unseat(const Voter& voter);

  Context& context_;
  Raft& raft_;
  const Ledger& ledger_;
  Roster& roster_;
  std::optional<Voter> learner_;
  Time learning_since_;
  Time first_review_at_ = kNever;
  NodeId slow_learner_ = kNoNode;
};

}  // namespace keyspan::council
