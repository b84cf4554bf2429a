#pragma once

#include "links/peers.h"
#include "links/round_trips.h"

namespace keyspan::links {

// A node that answers a crowd at once sends one datagram to each few of them, and the receiver passes on the
// others' data packets. Streams still run from end to end, so a receiver that fails only loses data packets.
class FanOut {
 public:
  FanOut(const ClusterMap& map, Peers& peers) : map_(map), peers_(peers) {}

  // These enclose one flush, which has something for so many streams.
  void begin(size_t streams, const RoundTrips& round_trips);
  void end(Time now);

  // False if the data packet is to go directly.
  bool take(Peer& peer, DataPacket& data_packet, Time now);

  // Whether a data packet that leaves now may arrive before one that was taken.
  static bool may_be_overtaken(const Peer& peer, Time now);

  // Takes a data packet for another node. False if this one has no direct path there.
  bool pass_on(const DataPacket& data_packet, Time now);

 private:
  void send(Time now);

  const ClusterMap& map_;
  Peers& peers_;
  size_t width_ = 0;  // the most data packets in a datagram; 0 while all go directly
  Bundle bundle_;
  size_t bundled_ = 0;  // bytes
};

}  // namespace keyspan::links
