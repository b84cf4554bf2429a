#pragma once

#include <memory>

#include "agent/broadcast.h"

namespace keyspan::agent {

// Frees the pages of segments whose home shard was lost, and which nobody can therefore remove. As after
// IPC_RMID, programs that have one attached keep it. None can attach it anew.
//
// One agent does this for the cluster. Any other can take over, since it is safe to repeat.
class Orphans {
 public:
  using Json = Broadcast::Json;

  Orphans(node::Node& node, Broadcast& broadcast) : node_(node), broadcast_(broadcast) {}

  void on_map_changed();
  void poll(Time now);
  Time next_deadline() const { return look_at_; }

  // This node's answer to the question "orphans".
  Json attached_here();

  // True on one node of the cluster.
  bool is_in_charge() const;

 private:
  // One look. It ends when nothing refers to it any more.
  struct Round {
    MapVersion loss = 0;
    std::vector<pages::IdSpan> spans;
    std::set<pages::SegmentId> attached;
  };

  void on_answers(const std::shared_ptr<Round>& round, const Json& answers);

  node::Node& node_;
  Broadcast& broadcast_;
  MapVersion last_loss_ = 0;
  Time look_at_ = kNever;
  std::weak_ptr<Round> round_;
};

}  // namespace keyspan::agent
