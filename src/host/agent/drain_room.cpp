#include "agent/drain_room.h"

#include <algorithm>

namespace keyspan::agent {
namespace {

using Json = nlohmann::json;
using Copies = std::vector<std::pair<int64_t, ShardId>>;  // with their bytes

}  // namespace

Json describe_room(node::Node& node, NodeId leaver) {
  const Member* self = node.map().find(node.id());
  if (node.id() != leaver && (self == nullptr || !self->draining))
    return {{"id", node.id()}, {"room", node.admission().budget().spare_room()}};
  Copies copies;
  for (size_t shard = 0; shard < node.map().shards.size(); ++shard) {
    if (const int64_t bytes = node.bytes_of(shard); bytes > 0) copies.emplace_back(bytes, shard);
  }
  return {{"copies", copies}};
}

// The largest copy goes first, each to the node with the most room that does not hold its shard.
int64_t bytes_without_room(const ClusterMap& map, NodeId leaver, const Json& answers) {
  absl::btree_map<NodeId, int64_t> rooms;
  for (const auto& [node, member] : map.members) {
    if (node != leaver && member.stays()) rooms[node] = INT64_MAX;
  }
  Copies copies;
  for (const Json& answer : answers) {
    std::ranges::copy(answer.value("copies", Copies()), std::back_inserter(copies));
    if (const auto found = rooms.find(answer.value("id", kNoNode)); found != rooms.end())
      found->second = answer.value("room", found->second);
  }
  std::ranges::sort(copies, std::greater());

  std::vector<Placement> shards = map.shards;
  int64_t left_over = 0;
  for (const auto& [bytes, shard] : copies) {
    Chain& holders = shards.at(shard).chain;
    std::pair<int64_t, NodeId> best{0, kNoNode};
    for (const auto& [node, room] : rooms) {
      if (room > best.first && std::ranges::count(holders, node) == 0) best = {room, node};
    }
    if (best.first < bytes) {
      left_over += bytes;
    } else {
      rooms[best.second] -= bytes;
      holders.push_back(best.second);
    }
  }
  return left_over;
}

}  // namespace keyspan::agent
