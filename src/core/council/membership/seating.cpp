#include "council/membership/seating.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "base/probe.h"
#include "council/membership/pid_ranges.h"

namespace keyspan::council {
namespace {

// Longer than a short cut, after which the voter is as good as before.
constexpr Duration kVoterSilence = 1500ms;
constexpr Duration kLearningTime = 10s;
constexpr Duration kJoiningTime = 3s;
constexpr size_t kFewestForRecovery = 3;

// One that has left the map goes on voting until it hears of that.
bool is_leaving(const State& state, NodeId node) {
  const Member* member = state.map.find(node);
  return member != nullptr ? member->draining : state.has_departed(node);
}

}  // namespace

bool have_retired(const std::vector<Address>& configured, const Voters& voters, const State& state) {
  bool retired = false;
  for (const Voter& voter : voters) {
    if (std::ranges::count(configured, voter.address) == 0) continue;
    const Member* member = state.map.find(voter.node);
    if (is_leaving(state, voter.node)) {
      retired = true;
    } else if (member == nullptr || !member->suspected) {
      return false;
    }
  }
  return retired;
}

Seating::Fitness Seating::fitness(NodeId node, const Address& address) const {
  const Contact* contact = roster_.find(node);
  if (is_leaving(ledger_.state(), node) || (contact != nullptr && contact->gone())) {
    return Fitness::Leaving;
  }
  return context_.is_configured(address) ? Fitness::Configured : Fitness::Substitute;
}

Seating::Fitness Seating::fitness_of_voter(const Voter& voter) const {
  const Contact* contact = roster_.find(voter.node);
  if (raft_.silence(voter.node) > kVoterSilence || (contact != nullptr && contact->replaced)) {
    return Fitness::Dead;
  }
  if (raft_.silence(voter.node) > kWardSilence || (contact != nullptr && contact->silent))
    return Fitness::Ailing;
  return fitness(voter.node, voter.address);
}

bool Seating::is_last_configured(const Voter& voter) const {
  return !context_.configured_have_retired && context_.is_configured(voter.address) &&
         std::ranges::none_of(raft_.log().voters(), [&](const Voter& other) {
           return other != voter && context_.is_configured(other.address) &&
                  fitness_of_voter(other) > Fitness::Ailing;
         });
}

// Were it to lose its seat before a configured voter that has crashed, every quorum would need that one.
bool Seating::keeps_retirement(const Voter& voter) const {
  return context_.configured_have_retired && have_retired(context_.configured, {voter}, ledger_.state());
}

bool Seating::can_spare(NodeId node) const {
  const Voters& voters = raft_.log().voters();
  const auto seat = std::ranges::find(voters, node, &Voter::node);
  if (seat == voters.end()) return true;
  const auto stays_configured = [&](const Voter& voter) {
    return voter.node != node && fitness_of_voter(voter) == Fitness::Configured;
  };
  if (!context_.configured_have_retired && context_.is_configured(seat->address) &&
      std::ranges::none_of(voters, stays_configured))
    return false;
  const auto staying = std::ranges::count_if(voters, [&](const Voter& voter) {
    return voter.node != node && fitness_of_voter(voter) > Fitness::Leaving;
  });
  return 2 * staying > std::ssize(voters);
}

std::optional<Voter> Seating::best_candidate() const {
  const ClusterMap& map = ledger_.map();
  const Voters& voters = raft_.log().voters();
  const auto shares_domain = [&](const Member* member) {
    return member != nullptr && !member->domain.empty() &&
           std::ranges::any_of(voters, [&](const Voter& voter) {
             const Member* other = map.find(voter.node);
             return other != nullptr && !other->suspected && fitness_of_voter(voter) > Fitness::Leaving &&
                    other->domain == member->domain;
           });
  };
  std::optional<Voter> best;
  std::tuple<bool, Fitness, bool, bool> best_rank;
  for (const auto& [node, contact] : roster_.contacts()) {
    if (!contact.responsive() || has_voter(voters, node)) continue;
    const Member* member = map.find(node);
    // An agent that waits for its predecessor's lease to end can already vote.
    const std::optional<Application>& application = contact.hello->application;
    if (member == nullptr && !(application && suits(application->settings, map.settings))) continue;
    const Fitness fit = fitness(node, contact.address);
    const std::tuple rank(node != slow_learner_, fit, learner_ && learner_->node == node,
                          !shares_domain(member));
    if (fit == Fitness::Leaving || (best && rank <= best_rank)) continue;
    best = Voter{node, contact.address};
    best_rank = rank;
  }
  return best;
}

// One that lost its seat before it heard of the recovery's end would take its log for a fork, and exit.
bool Seating::may_be_recovering(const Voter& voter) const {
  const Contact* contact = roster_.find(voter.node);
  return context_.now() - first_review_at_ < kJoiningTime && fitness_of_voter(voter) > Fitness::Leaving &&
         (contact == nullptr || !contact->hello || contact->hello->version == 0);
}

void Seating::review() {
  first_review_at_ = std::min(first_review_at_, context_.now());
  const Voters voters = raft_.log().voters();
  const size_t seats = context_.configured.size();
  const auto ails_alone = [&](const Voter& voter) {
    return is_last_configured(voter) && fitness_of_voter(voter) <= Fitness::Ailing;
  };
  if (std::ranges::any_of(voters, ails_alone)) return;
  const Voter worst = std::ranges::min(voters, {}, [&](const Voter& voter) {
    const bool superseded = std::ranges::count(voters, voter.address, &Voter::address) > 1;
    return std::tuple(is_last_configured(voter), fitness_of_voter(voter), !superseded,
                      keeps_retirement(voter), voter.node == context_.self.node);
  });
  const Fitness worst_fitness = is_last_configured(worst) ? Fitness::Configured : fitness_of_voter(worst);
  if (voters.size() > seats) return unseat(worst);

  std::optional<Voter> candidate;
  // While a voter ails, one more would only raise the quorum. It will soon be well or dead.
  const bool vacancy = voters.size() < seats || worst_fitness != Fitness::Configured;
  if (vacancy && worst_fitness != Fitness::Ailing) candidate = best_candidate();
  if (candidate && voters.size() == seats && fitness(candidate->node, candidate->address) <= worst_fitness) {
    candidate.reset();
  }
  if (std::exchange(learner_, candidate) != candidate) learning_since_ = context_.now();
  raft_.set_learner(candidate);
  if (!candidate) {
    // A dead voter may come back, so it keeps its seat, unless another is leaving. Then it goes first: that
    // takes no working vote, and the voters that are left bear the most faults.
    const auto leaves = [&](const Voter& voter) {
      return fitness_of_voter(voter) == Fitness::Leaving && !is_last_configured(voter);
    };
    if (voters.size() > kFewestForRecovery && worst_fitness != Fitness::Ailing &&
        std::ranges::any_of(voters, leaves))
      return unseat(worst);
    const Voter self{context_.self.node, context_.self.address};
    if (fitness(self.node, self.address) == Fitness::Leaving && can_spare(self.node)) unseat(self);
    return;
  }
  if (!raft_.caught_up(candidate->node)) {
    if (context_.now() - learning_since_ > kLearningTime) slow_learner_ = candidate->node;
    return;
  }

  seat(*candidate);
  learner_.reset();
}

void Seating::seat(const Voter& candidate) {
  const auto rank = [&](const Voter& voter) {
    return std::pair(voter.address != candidate.address, keeps_retirement(voter));
  };
  std::optional<Voter> dead;
  for (const Voter& voter : raft_.log().voters()) {
    if (fitness_of_voter(voter) == Fitness::Dead && (!dead || rank(voter) < rank(*dead))) dead = voter;
  }
  if (!dead) {
    KS_PROBE("council: voter added");
    spdlog::info("council: the agent at {} becomes a voter", to_string(candidate.address));
    return raft_.add_voter(candidate);
  }
  KS_PROBE("council: voter swapped");
  spdlog::info("council: the agent at {} becomes a voter, in place of the one at {}",
               to_string(candidate.address), to_string(dead->address));
  raft_.swap_voter(dead->node, candidate);
}

void Seating::unseat(const Voter& voter) {
  if (may_be_recovering(voter)) return;
  if (voter.node == context_.self.node) {
    KS_PROBE("council: leader abdicated");
    return raft_.abdicate();
  }
  spdlog::info("council: the voter at {} gives up its seat", to_string(voter.address));
  raft_.remove_voter(voter.node);
}

}  // namespace keyspan::council
