#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "model/cluster_map.h"

namespace keyspan::council {

// Takes a map from version - 1 to version. The same bytes are a log entry and the news sent to members.
struct Delta {
  MapVersion version = 0;
  Incarnation last_incarnation = kNoIncarnation;
  absl::btree_map<NodeId, std::optional<Member>> members;  // none: removed
  std::vector<std::pair<ShardId, Placement>> shards;

  KS_FIELDS(version, last_incarnation, members, shards)
};

// Whether the delta is the next one for this map, and names only shards that exist.
bool follows(const Delta& delta, const ClusterMap& map);
void apply(const Delta& delta, ClusterMap& map);

MapChange difference(const ClusterMap& before, const ClusterMap& after);

}  // namespace keyspan::council
