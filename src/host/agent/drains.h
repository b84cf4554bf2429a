#pragma once

#include <absl/container/btree_map.h>

#include <nlohmann/json.hpp>

#include "model/cluster_map.h"

namespace keyspan::agent {

class Agent;

// The drains that operators have asked of this agent, each of one node's identity.
class Drains {
 public:
  using Json = nlohmann::json;

  explicit Drains(Agent& agent) : agent_(agent) {}

  // Both say how far the drain has come, or throw why it cannot go on.
  Json begin(NodeId node, bool shards_only);
  Json progress(NodeId node, bool shards_only);

  void on_map_changed();

 private:
  struct Drain {
    Member last_seen;
    MapVersion seen_at = 0;
    std::optional<bool> drained;  // once it has left the map
  };

  void require_room(NodeId node);

  Agent& agent_;
  absl::btree_map<NodeId, Drain> drains_;
};

}  // namespace keyspan::agent
