#include "council/map/delta.h"

#include <algorithm>

#include "base/check.h"

namespace keyspan::council {

bool follows(const Delta& delta, const ClusterMap& map) {
  return delta.version == map.version + 1 && std::ranges::all_of(delta.shards, [&](const auto& shard) {
           return shard.first < map.shards.size();
         });
}

void apply(const Delta& delta, ClusterMap& map) {
  KS_CHECK(follows(delta, map));
  map.version = delta.version;
  map.last_incarnation = delta.last_incarnation;
  for (const auto& [node, member] : delta.members) {
    if (member) {
      map.members[node] = *member;
    } else {
      map.members.erase(node);
    }
  }
  for (const auto& [shard, placement] : delta.shards) map.shards[shard] = placement;
}

MapChange difference(const ClusterMap& before, const ClusterMap& after) {
  MapChange change;
  for (size_t shard = 0; shard < after.shards.size(); ++shard) {
    if (shard >= before.shards.size() || before.shards[shard] != after.shards[shard]) {
      change.shards.push_back(shard);
    }
  }
  for (const auto& [node, member] : after.members) {
    const Member* old = before.find(node);
    if (old == nullptr || *old != member) change.members.push_back(node);
  }
  for (const auto& [node, member] : before.members) {
    if (after.find(node) == nullptr) change.members.push_back(node);
  }
  return change;
}

}  // namespace keyspan::council
