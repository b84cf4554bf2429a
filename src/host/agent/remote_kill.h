#pragma once

#include <absl/container/btree_map.h>

#include "node/node.h"
#include "programs/server.h"

namespace keyspan::agent {

// Carries kill and sigqueue to the node whose pid range holds the target, and brings back the answer.
class RemoteKill {
 public:
  static constexpr size_t kMaxUnanswered = 32768;

  explicit RemoteKill(node::Node& node) : node_(node) {}

  // A programs::SignalRouter.
  void send(const programs::Signal& signal, std::function<void(int error)> done);

  // `server` is null between incarnations.
  void on_note(NodeId from, const Bytes& note, programs::Server* server);

  // Ends the signals for nodes that have been expelled: their processes are gone.
  void on_map_changed();

 private:
  struct Unanswered {
    Origin target;
    std::function<void(int)> done;
  };

  node::Node& node_;
  absl::btree_map<uint64_t, Unanswered> unanswered_;
  uint64_t last_number_ = 0;
};

}  // namespace keyspan::agent
