#pragma once

#include <vector>

#include "base/time.h"
#include "model/ids.h"

namespace keyspan::links {

// What a node says of its load, beside each acknowledgement.
struct Advice {
  NodeId aggregator = kNoNode;  // send data packets of calls to me through this node
  bool busy = false;            // do not make me an aggregator

  KS_FIELDS(aggregator, busy)
};

// A hot object's head gets a small packet from every caller, and packets are what limits it. This notices
// such a crowd, and picks a few calm peers as aggregators, each of which bundles many callers' data packets
// into one datagram.
class Crowding {
 public:
  // Kept for each peer.
  struct Share {
    Time window;
    int data_packets = 0;
    bool heavy = false;  // it gathers its own, and an aggregator would save little
    Time heavy_until;
  };

  // An aggregator costs a hop and a wait, which is too much on a fast network.
  void allow(bool allowed) { allowed_ = allowed; }

  // A larger crowd needs more aggregators, or they would be slower than the node that they relieve.
  void set_members(size_t members);

  // For each of this node's own data packets, either way.
  void on_data_packet(Time now);

  // For each data packet of calls from `peer`.
  void on_calls(Share& peer);

  // The peer's own data packet came by the direct path.
  void on_heard(NodeId id, const Share& peer, const Advice& advice, Time now);

  Advice advice(NodeId id, const Share& peer, Time now) const;

 private:
  static constexpr size_t kFewestAggregators = 4;

  struct Aggregator {
    NodeId id = kNoNode;
    Time heard_at;
  };

  bool allowed_ = false;
  Time window_;  // when the present one began
  int data_packets_ = 0;
  int from_crowd_ = 0;  // data packets of calls from peers that are not heavy
  bool busy_ = false;
  bool is_high_ = false;  // from_crowd_, in the last window
  bool crowded_ = false;
  std::vector<Aggregator> aggregators_{kFewestAggregators};
};

}  // namespace keyspan::links
