#include "agent/last_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/headway.h"

namespace keyspan::agent {
namespace {

constexpr Duration kCopyAskInterval = 2s;
constexpr Duration kRollCallInterval = 1s;
constexpr int kFewestRollCalls = 5;  // before silence counts as absence

}  // namespace

void LastCopies::ask() {
  const Time now = clock_.now();
  if (now >= ask_at_) {
    ask_at_ = kNever;
    broadcast_.ask({{"command", "who-stays"}, {"user", 0}, {"stopping", node_.id()}},
                   Headway::kAnswerPatience, std::bind_front(&LastCopies::on_answers, this));
  }
  if (staying_ && staying_->empty() && now >= roll_call_at_) {
    roll_call_at_ = now + kRollCallInterval;
    ++roll_calls_;
    node_.council().call_roll();
  }
}

bool LastCopies::may_end(bool has_waited) {
  if (!staying_ || (staying_->empty() && (!has_waited || roll_calls_ < kFewestRollCalls))) return false;
  // A node that hears none stay may be cut off, and then the others go on without it.
  const Nodes keepers = staying_->empty() ? unheard() : *staying_;
  const auto last_copies = std::ranges::count_if(node_.map().shards, [&](const Placement& shard) {
    return std::ranges::count(shard.chain, node_.id()) > 0 &&
           std::ranges::none_of(shard.chain, [&](NodeId holder) { return keepers.contains(holder); });
  });
  if (last_copies == 0) return true;
  const std::vector<Address> outsiders = node_.council().outsiders();
  if (keepers.empty() && outsiders.empty()) {
    spdlog::warn("every agent is stopping, so the cluster's objects end, and its next start is a reboot");
    return true;
  }
  if (const Time now = clock_.now(); now >= warn_at_) {
    warn_at_ = now + Headway::kPatience;
    spdlog::warn(
        "the stop waits, since no node that stays has a copy of {} of this node's shards{}: see `keyspan "
        "status`, or run `keyspan shutdown` to end the cluster and its objects",
        last_copies,
        outsiders.empty() ? ""
                          : fmt::format(", and the agent at {} waits to join", to_string(outsiders.front())));
  }
  return false;
}

bool LastCopies::is_alone() const {
  return node_.map().members.size() <= 1 && roll_calls_ > 1 && node_.council().outsiders().empty();
}

bool LastCopies::others_can_serve() const {
  return staying_ && std::ssize(*staying_) >= node_.map().settings.fewest_copies();
}

Broadcast::Json LastCopies::answer(const Broadcast::Json& question) {
  stopping_.insert(question.at("stopping").get<NodeId>());
  return {{"id", node_.id()}, {"stays", !stopping_.contains(node_.id())}};
}

void LastCopies::on_answers(const Broadcast::Json& answers) {
  ask_at_ = clock_.now() + kCopyAskInterval;
  Nodes& staying = staying_.emplace();
  for (const Broadcast::Json& answer : answers)
    (answer.value("stays", false) ? staying : stopping_).insert(answer.value("id", kNoNode));
  if (!staying.empty()) roll_calls_ = 0;
}

LastCopies::Nodes LastCopies::unheard() const {
  Nodes nodes;
  for (const auto& [node, member] : node_.map().members) {
    if (member.stays() && !stopping_.contains(node)) nodes.insert(node);
  }
  return nodes;
}

}  // namespace keyspan::agent
