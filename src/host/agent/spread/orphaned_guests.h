#pragma once

#include <map>

#include "node/node.h"

namespace keyspan::agent {

class Spreader;

// An expelled node's pids live on in its workers on other nodes, until those have heard of it and killed
// them. No one else knows where they are, so this asks every node, once for each expulsion and only if need
// be.
class OrphanedGuests {
 public:
  // The spreader is null between incarnations.
  OrphanedGuests(node::Node& node, const std::unique_ptr<Spreader>& spreader)
      : node_(node), spreader_(spreader) {}

  // Calls `done` once the nodes that the map now shows as expelled have no worker left, nor an undo of one.
  void when_gone(std::function<void()> done);

  void on_peer_message(NodeId from, const Bytes& peer_message);
  void on_map_changed();

 private:
  struct Round {
    std::vector<Origin> awaited;
    std::vector<std::function<void()>> waiters;
  };

  node::Node& node_;
  const std::unique_ptr<Spreader>& spreader_;
  std::map<uint64_t, Round> rounds_;  // by the number of incarnations that had ended
  uint64_t last_finished_ = 0;
};

}  // namespace keyspan::agent
