#pragma once

#include "links/peers.h"

namespace keyspan::links {

// Picks the aggregator through which parcels go to a crowded peer, and acts as one for others. Streams still
// run from end to end, so an aggregator that fails only loses parcels.
class Aggregation {
 public:
  Aggregation(NodeId self, const ClusterMap& map, const Clock& clock, Network& network, Peers& peers)
      : self_(self), map_(map), clock_(clock), network_(network), peers_(peers) {}

  void take_advice(Peer& peer, const Advice& advice);

  // Null unless the peer has named one whose path works.
  Peer* aggregator_for(const Peer& peer, Time now);

  // Takes another node's parcel for `peer`. Until the two have met, it waits for send_bundle().
  void bundle(Peer& peer, Parcel parcel);
  void send_bundle(Peer& peer);
  uint64_t parcels_bundled() const { return parcels_bundled_; }
  Time next_bundle() const { return first_time(bundles_); }
  void send_due_bundles(Time now);

 private:
  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Network& network_;
  Peers& peers_;
  Agenda<NodeId> bundles_;
  uint64_t parcels_bundled_ = 0;
};

}  // namespace keyspan::links
