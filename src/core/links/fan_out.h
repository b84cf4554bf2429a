#pragma once

#include <vector>

#include "links/peers.h"

namespace keyspan::links {

// The end of a barrier gives one node a small parcel for each of many others, and the last would leave long
// after the first. So a group of them shares datagrams to one of its addressees, which passes on the rest.
// Streams still run from end to end, so an addressee that fails only loses parcels.
class FanOut {
 public:
  // With fewer parcels, the hop costs more than it saves.
  static constexpr size_t kFewest = 64;

  FanOut(Network& network, Peers& peers) : network_(network), peers_(peers) {}

  // Keeps a parcel of calls until the next send().
  void add(Parcel parcel) { parcels_.push_back(std::move(parcel)); }
  void send(Time now);

 private:
  struct Group {
    NodeId first = kNoNode;  // which passes on the others' parcels
    NodeId last = kNoNode;
    size_t others = 0;
    Bundle bundle;
    size_t bytes = 0;
  };

  void send(Group& group);
  void send(NodeId to, const Bundle& bundle);

  Network& network_;
  Peers& peers_;
  std::vector<Parcel> parcels_;
};

}  // namespace keyspan::links
