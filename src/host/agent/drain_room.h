#pragma once

// Whether a node's shards would fit on the nodes that stay. It is a forecast, since objects may still grow.

#include <nlohmann/json.hpp>

#include "node/node.h"

namespace keyspan::agent {

// This node's answer: the sizes of its copies if it would leave, and otherwise its free room.
// Either way, also what it keeps for quotas.
nlohmann::json describe_room(node::Node& node, NodeId leaver);

struct Shortfall {
  int64_t data = 0;
  int64_t quotas = 0;  // what spaces have been promised, and have yet to use
};

// Given those answers, the bytes that would find no place. A node that gave none is taken to have room.
Shortfall bytes_without_room(const ClusterMap& map, NodeId leaver, const nlohmann::json& answers);

}  // namespace keyspan::agent
