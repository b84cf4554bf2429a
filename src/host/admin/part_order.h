#pragma once

#include <climits>
#include <nlohmann/json.hpp>

#include "admin/snapshot_protocol.h"

namespace keyspan::admin {

// What kWritePartCommand is to do. It has no text, since JSON cannot hold all that a user may send.
struct PartOrder {
  SnapshotId id = 0;
  Pieces pieces;
  std::vector<uint8_t> folder;
  uint64_t part = 0;
  uint32_t owner = 0;
  uint32_t mode = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartOrder, id, pieces, folder, part, owner, mode)

// Empty if the request is malformed.
inline std::optional<PartOrder> order_for(NodeId node, const Delegate& request, SnapshotId id,
                                          uint64_t part_seed, size_t shards) {
  const std::string& folder = request.folder;
  const Pieces& pieces = request.jobs.at(node);
  if (folder.size() >= PATH_MAX || folder.find('\0') != std::string::npos || pieces.size() > shards)
    return std::nullopt;
  return PartOrder{
      id, pieces, {folder.begin(), folder.end()}, part_of(node, part_seed), request.owner, request.mode};
}

}  // namespace keyspan::admin
