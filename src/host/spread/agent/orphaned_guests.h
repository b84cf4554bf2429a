#pragma once

#include <map>

#include "node/node.h"

namespace keyspan::agent {

class Spreader;

// An expelled node's pids live on in its workers on other nodes, until those have heard of it and killed
// them. No one else knows where they are, so after each expulsion this asks every node that has not yet said
// that it has none.
class OrphanedGuests {
 public:
  // The spreader is null between incarnations.
  OrphanedGuests(node::Node& node, const std::unique_ptr<Spreader>& spreader)
      : node_(node), spreader_(spreader) {}

  // Calls `done` once the nodes that the map now shows as expelled have no worker left that `target` names,
  // as in kill, nor an undo of one.
  void when_gone(int32_t target, std::function<void()> done);

  void on_peer_message(NodeId from, const Bytes& peer_message);
  void on_map_changed();

 private:
  struct Round {
    std::vector<Origin> awaited;
    std::vector<std::function<void()>> waiters;
  };

  node::Node& node_;
  const std::unique_ptr<Spreader>& spreader_;
  std::map<std::pair<uint64_t, int32_t>, Round>
      rounds_;  // by the number of incarnations that had ended, and target
  uint64_t ended_ = 0;
  std::vector<Origin> possible_hosts_;  // of the orphans of those
};

}  // namespace keyspan::agent
