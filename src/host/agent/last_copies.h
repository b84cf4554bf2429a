#pragma once

#include <absl/container/flat_hash_set.h>

#include "agent/broadcast.h"

namespace keyspan::agent {

// Says whether an agent that was stopped, and cannot drain, may end without losing a shard.
//
// It asks the other agents, since the council may be down and the map out of date. An agent says that it is
// stopping before it asks, so of two holders that stop together, at least one hears of the other.
class LastCopies {
 public:
  LastCopies(node::Node& node, const Clock& clock, Broadcast& broadcast)
      : node_(node), clock_(clock), broadcast_(broadcast) {}

  void note_stop() { stopping_.insert(node_.id()); }

  // Keeps the answers below up to date. Requires note_stop().
  void ask();

  // True once each of this node's shards has another holder that stays. If `has_waited`, also when no agent
  // runs on at all, in the map or outside it.
  bool may_end(bool has_waited);

  // Whether no other agent runs. The map cannot tell: a restarted node leaves it before it enters again.
  bool is_alone() const;

  // Whether enough nodes stay to make a cluster.
  bool others_can_serve() const;

  Broadcast::Json answer(const Broadcast::Json& question);

 private:
  using Nodes = absl::flat_hash_set<NodeId>;

  void on_answers(const Broadcast::Json& answers);
  Nodes unheard() const;

  node::Node& node_;
  const Clock& clock_;
  Broadcast& broadcast_;
  Nodes stopping_;
  std::optional<Nodes> staying_;  // by the last round of answers
  Time ask_at_;
  Time roll_call_at_;
  int roll_calls_ = 0;
  Time warn_at_;
};

}  // namespace keyspan::agent
