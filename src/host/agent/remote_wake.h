#pragma once

#include <absl/container/btree_map.h>

#include "node/node.h"
#include "pager/pager.h"

namespace keyspan::agent {

// Carries a FUTEX_WAKE to the other nodes that map its segment. It asks all at once whether they have a
// sleeper on the word, and then those that do one at a time, so that no more are woken than the caller
// allows. The caller does not wait for a suspected node, but if that one answers after all, it still gets
// what is left of the wake.
class RemoteWake {
 public:
  static constexpr size_t kMaxSearchs = 8192;

  RemoteWake(node::Node& node, pager::Pager& pager) : node_(node), pager_(pager) {}

  // A pager::WakeRouter.
  void send(const pager::Wake& wake, const std::vector<Origin>& nodes, std::function<void(int64_t)> done);

  void on_peer_message(NodeId from, const Bytes& peer_message);

  // Stops waiting for nodes that have been suspected or expelled.
  void on_map_changed();

 private:
  struct Search {
    pager::Wake wake;                   // with the count that is left
    std::function<void(int64_t)> done;  // until it has been called
    int64_t woken = 0;
    absl::btree_map<NodeId, Origin> unanswered;
    std::vector<Origin> with_sleepers;
    std::optional<Origin> waking;
  };

  void on_answer(uint64_t number, NodeId from, int64_t count);
  void advance(uint64_t number);

  node::Node& node_;
  pager::Pager& pager_;
  absl::btree_map<uint64_t, Search> searchs_;
  uint64_t last_number_ = 0;
};

}  // namespace keyspan::agent
