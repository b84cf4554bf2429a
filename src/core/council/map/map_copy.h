#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "council/map/delta.h"
#include "council/messages.h"

namespace keyspan::council {

// A member's copy of the map, fed by news that may come twice or out of order.
class MapCopy {
 public:
  explicit MapCopy(NodeId self) : self_(self) {}

  const ClusterMap& map() const { return map_; }

  // What changed, if the map moved on.
  std::optional<MapChange> take(const MapNews& news);

  // A delta has come whose predecessor has not.
  bool has_gap() const { return !early_.empty(); }

 private:
  void take_whole(const Bytes& bytes, MapChange& change);

  NodeId self_;
  ClusterMap map_;
  absl::btree_map<std::pair<ClusterId, MapVersion>, Delta> early_;
};

}  // namespace keyspan::council
