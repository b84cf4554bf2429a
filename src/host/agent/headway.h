#pragma once

#include <map>

#include "agent/broadcast.h"

namespace keyspan::agent {

// Tells a node that is slow to leave from one that is stuck. Leaving takes as long as bytes move, anywhere in
// the cluster: a leaver's shard is often copied by its other holder.
class Headway {
 public:
  static constexpr std::chrono::seconds kPatience{30};
  static constexpr std::chrono::seconds kAnswerPatience{
      10};  // an answer may share a full link with the copies

  Headway(const node::Node& node, const Clock& clock, Broadcast& broadcast)
      : node_(node), clock_(clock), broadcast_(broadcast) {}

  // Work has begun or advanced in a way that only the caller knows.
  void note() { moved_at_ = clock_.now(); }

  // Whether nothing has moved for kPatience. It watches only while this is called every second or so.
  bool stalled();

 private:
  void on_answers(const Broadcast::Json& answers);

  const node::Node& node_;
  const Clock& clock_;
  Broadcast& broadcast_;
  Time moved_at_;
  Time watched_until_;
  Time ask_at_;
  int copies_ = 0;
  std::map<NodeId, uint64_t> pieces_;  // that each node has copied
};

// The places that a node has in active chains.
int copies_on(const ClusterMap& map, NodeId node);
int copies_on_draining_nodes(const ClusterMap& map);

}  // namespace keyspan::agent
