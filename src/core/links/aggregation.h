#pragma once

#include "links/peers.h"

namespace keyspan::links {

// Picks the aggregator through which data packets go to a crowded peer, and acts as one for others. Streams
// still run from end to end, so an aggregator that fails only loses data packets.
class Aggregation {
 public:
  Aggregation(NodeId self, const ClusterMap& map, const Clock& clock, Peers& peers)
      : self_(self), map_(map), clock_(clock), peers_(peers) {}

  void take_advice(Peer& peer, const Advice& advice);

  // Null unless the peer has named one whose path works.
  Peer* aggregator_for(const Peer& peer, Time now);

  // Takes a data packet for another node.
  void bundle(NodeId hop, DataPacket data_packet);
  uint64_t data_packets_bundled() const { return data_packets_bundled_; }
  Time next_bundle() const { return first_time(bundles_); }
  void send_due_bundles(Time now);

 private:
  void send_bundle(Peer& peer);

  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Peers& peers_;
  Agenda<NodeId> bundles_;
  uint64_t data_packets_bundled_ = 0;
};

}  // namespace keyspan::links
