#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "model/cluster_map.h"
#include "replication/admission.h"
#include "replication/copy_queue.h"
#include "replication/lineup.h"
#include "replication/page_steering.h"
#include "replication/steering.h"
#include "replication/transfer.h"

namespace keyspan::replication {

// This node's places in chains: orders commands as a head, answers as a tail, and seals, sends and receives
// copies as the cluster map says. Its safety needs no time-out, so a false suspicion costs only a move.
class ShardHost {
 public:
  // Asks the council to activate a move whose copies are all in place.
  using Activate = std::function<void(ShardId, Epoch)>;

  ShardHost(NodeId self, const ClusterMap& map, const Clock& clock, Post& post, MachineFactory make,
            Activate activate);

  // Takes every message but those for Router.
  void on_message(NodeId from, Message message);
  void on_map(const MapChange& change);

  Time next_deadline() const { return steering_.has_crowds() ? Time::min() : lineup_.next_deadline(); }
  void tick();

  // Does a bounded amount of work on the copies whose turn has come. True if there was any.
  bool send_copies();
  bool has_copies_to_send() const;

  // Rises while this node's copies for a change of members get anywhere. Heads that follow their callers do
  // not count, since they may move for ever.
  uint64_t pieces_copied() const { return pieces_copied_; }

  // For the simulator's checks. Null unless this node is serving in that epoch's chain.
  const Machine* copy_of(ShardId id, Epoch epoch) const {
    const bool serves = id < shards_.size() && shards_[id].epoch == epoch && shards_[id].replica;
    return serves ? &shards_[id].replica->machine() : nullptr;
  }

  // Of this node's copy, or 0.
  int64_t bytes_of(ShardId id) const {
    return shards_[id].replica ? shards_[id].replica->bytes_charged() : 0;
  }

  Admission& admission() { return admission_; }
  const Admission& admission() const { return admission_; }
  Steering& steering() { return steering_; }
  PageSteering& page_steering() { return page_steering_; }

 private:
  struct Shard {
    Epoch epoch = 0;                   // of the placement that this node last acted on
    std::unique_ptr<Replica> replica;  // null unless this node is in that chain
    bool head = false;
    NodeId successor = kNoNode;  // none at the tail
    Epoch sealed_for = 0;        // the move for which the replica was last copied; it takes no more steps
    Epoch hurried_for = 0;       // the last move that a caller has waited for
    std::map<Epoch, std::unique_ptr<Replica>> staged;           // copies for moves not yet seen active
    std::map<std::pair<Epoch, NodeId>, IncomingCopy> incoming;  // the same, in part, by source
  };

  bool is_early(const Message& message) const;
  Shard* serving(ShardId id, Epoch epoch);
  void submit(Submit submit);
  void consider(const Invitation& invitation);
  void keep(Entrust entrust);
  void stage(NodeId source, Copy copy);
  void confirm(NodeId target, const Copied& copied);
  void follow_placement(ShardId id);
  void queue_copy(ShardId id);
  void enter_epoch(ShardId id);
  void choose_keeper();
  void update_standings(ShardId id);
  // These two return how many previews the step made.
  size_t order(ShardId id, const Origin& origin, Action action);
  size_t step(ShardId id, Entry entry);
  void deliver(Delivery delivery);
  void deliver_own(Committed committed);
  void send_receipts(ShardId id);
  template <class News>
  void tell_caller(News news);
  size_t seal_and_copy(ShardId id);
  std::optional<ShardId> next_to_advance() const;

  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Post& post_;
  const MachineFactory make_;
  const Activate activate_;

  Admission admission_{self_, map_, post_};  // outlives the replicas
  std::vector<Shard> shards_;
  Steering steering_{self_, map_, clock_, post_, [this](ShardId id) {
                       return shards_[id].replica ? shards_[id].replica->bytes_charged() : INT64_MAX;
                     }};
  PageSteering page_steering_{self_, map_, clock_, post_, [this](ShardId id) { return bytes_of(id); }};
  Lineup lineup_{map_, clock_};
  CopyQueue copies_;
  std::map<ShardId, OutgoingCopy> outgoing_;  // until every target has confirmed it
  ShardId advanced_last_ = 0;
  uint64_t pieces_copied_ = 0;
  Origin keeper_;
  std::vector<std::pair<NodeId, Message>> early_;  // from nodes whose map was ahead of this one's
};

}  // namespace keyspan::replication
