#pragma once

#include <absl/container/btree_map.h>

#include <nlohmann/json.hpp>

#include "agent/broadcast.h"
#include "base/time.h"
#include "model/cluster_map.h"

namespace keyspan::agent {

class Agent;

// The drains that operators have asked of this agent, each of one node's identity.
class Drains {
 public:
  using Json = nlohmann::json;

  Drains(Agent& agent, const Clock& clock) : agent_(agent), clock_(clock) {}

  // Both say how far the drain has come, or why it cannot go on. Unless it is part of a stop, a drain begins
  // only if the node's shards would fit on the others.
  void begin(NodeId node, bool shards_only, const Broadcast::Reply& reply);
  Json progress(NodeId node, bool shards_only);

  // Says whether the node still drains. Call it until it does not.
  void cancel(NodeId node, const Broadcast::Reply& reply);

  // Whether a stop of the node should wait for other stops. That uses up none of its patience.
  bool awaits_turn(NodeId node) const;

  // What keeps this node, once it holds no shard. The map does not tell.
  Json last_steps();

  void on_map_changed();

 private:
  struct Drain {
    Member last_seen;
    MapVersion seen_at = 0;
    std::optional<bool> drained;  // once it has left the map
    Json last_steps;              // the node's latest answer, if it gave one
    Time ask_at;
    bool called_off = false;
  };

  Json ask_council(NodeId node, bool shards_only);
  const char* last_obstacle(NodeId node, Drain& drain);
  void require_nodes(NodeId node, int copies);

  Agent& agent_;
  const Clock& clock_;
  absl::btree_map<NodeId, Drain> drains_;
};

}  // namespace keyspan::agent
