#include "agent/last_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/headway.h"

namespace keyspan::agent {
namespace {

constexpr Duration kAskInterval = 2s;

}  // namespace

bool LastCopies::may_end(bool has_waited) {
  const Time now = clock_.now();
  if (now >= ask_at_) {
    ask_at_ = kNever;
    broadcast_.ask({{"command", "who-stays"}, {"user", 0}, {"stopping", node_.id()}},
                   Headway::kAnswerPatience, std::bind_front(&LastCopies::on_answers, this));
  }
  if (!staying_ || (staying_->empty() && !has_waited)) return false;
  // A node that hears none stay may be cut off, and then the others go on without it.
  const Nodes keepers = staying_->empty() ? unheard() : *staying_;
  const auto last_copies = std::ranges::count_if(node_.map().shards, [&](const Placement& shard) {
    return std::ranges::count(shard.chain, node_.id()) > 0 &&
           std::ranges::none_of(shard.chain, [&](NodeId holder) { return keepers.contains(holder); });
  });
  if (last_copies == 0 || keepers.empty()) return true;
  if (now >= warn_at_) {
    warn_at_ = now + Headway::kPatience;
    spdlog::warn(
        "the stop waits, since no node that stays has a copy of {} of this node's shards: see `keyspan "
        "status`, or run `keyspan shutdown` to end the cluster and its objects",
        last_copies);
  }
  return false;
}

Broadcast::Json LastCopies::answer(const Broadcast::Json& question) {
  stopping_.insert(question.at("stopping").get<NodeId>());
  return {{"id", node_.id()}, {"stays", !stopping_.contains(node_.id())}};
}

void LastCopies::on_answers(const Broadcast::Json& answers) {
  ask_at_ = clock_.now() + kAskInterval;
  Nodes& staying = staying_.emplace();
  for (const Broadcast::Json& answer : answers)
    (answer.value("stays", false) ? staying : stopping_).insert(answer.value("id", kNoNode));
}

LastCopies::Nodes LastCopies::unheard() const {
  Nodes nodes;
  for (const auto& [node, member] : node_.map().members) {
    if (member.stays() && !stopping_.contains(node)) nodes.insert(node);
  }
  return nodes;
}

}  // namespace keyspan::agent
