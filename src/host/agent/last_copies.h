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
  LastCopies(const node::Node& node, const Clock& clock, Broadcast& broadcast)
      : node_(node), clock_(clock), broadcast_(broadcast) {}

  void note_stop() { stopping_.insert(node_.id()); }

  // True once each of this node's shards has another holder that stays. If `has_waited`, also when no node
  // stays at all. Requires note_stop(). Call it until it is true.
  bool may_end(bool has_waited);

  Broadcast::Json answer(const Broadcast::Json& question);

 private:
  using Nodes = absl::flat_hash_set<NodeId>;

  void on_answers(const Broadcast::Json& answers);
  Nodes unheard() const;

  const node::Node& node_;
  const Clock& clock_;
  Broadcast& broadcast_;
  Nodes stopping_;
  std::optional<Nodes> staying_;  // by the last round of answers
  Time ask_at_;
  Time warn_at_;
};

}  // namespace keyspan::agent
