#pragma once

// Whether a node's shards would fit on the nodes that stay. It is a forecast, since objects may still grow.

#include <nlohmann/json.hpp>

#include "node/node.h"

namespace keyspan::agent {

// This node's answer: the sizes of its copies if it would leave, and otherwise its free room.
nlohmann::json describe_room(node::Node& node, NodeId leaver);

// Given those answers, the bytes that would find no place. A node that gave none is taken to have room.
int64_t bytes_without_room(const ClusterMap& map, NodeId leaver, const nlohmann::json& answers);

}  // namespace keyspan::agent
