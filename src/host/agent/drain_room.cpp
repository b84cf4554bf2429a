#include "agent/drain_room.h"

#include <algorithm>

namespace keyspan::agent {
namespace {

using Json = nlohmann::json;
using Copies = std::vector<std::pair<int64_t, ShardId>>;  // with their bytes

using Rooms = absl::btree_map<NodeId, int64_t>;

// Each node that stays keeps its part of the unspent quotas, and takes an even share of the leavers' parts.
int64_t quotas_without_room(const Rooms& rooms, const Json& answers) {
  int64_t handed_on = 0;
  for (const Json& answer : answers)
    handed_on += answer.contains("id") ? 0 : answer.value("kept", int64_t{0});
  int64_t lacking = 0;
  for (const Json& answer : answers) {
    const auto room = rooms.find(answer.value("id", kNoNode));
    if (room == rooms.end()) continue;
    const int64_t kept = answer.value("kept", int64_t{0}) + handed_on / std::ssize(rooms);
    lacking += kept - std::clamp<int64_t>(room->second, 0, kept);
  }
  return lacking;
}

}  // namespace

Json describe_room(node::Node& node, NodeId leaver) {
  const Member* self = node.map().find(node.id());
  const replication::Budget& budget = node.budget();
  if (node.id() != leaver && (self == nullptr || !self->draining))
    return {{"id", node.id()}, {"room", budget.spare_room()}, {"kept", budget.kept_for_quotas()}};
  Copies copies;
  for (size_t shard = 0; shard < node.map().shards.size(); ++shard) {
    if (const int64_t bytes = node.shards().bytes_of(shard); bytes > 0) copies.emplace_back(bytes, shard);
  }
  return {{"copies", copies}, {"kept", budget.kept_for_quotas()}};
}

// The largest copy goes first, each to the node with the most room that does not hold its shard.
Shortfall bytes_without_room(const ClusterMap& map, NodeId leaver, const Json& answers) {
  Rooms rooms;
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
  return {left_over, quotas_without_room(rooms, answers)};
}

}  // namespace keyspan::agent
