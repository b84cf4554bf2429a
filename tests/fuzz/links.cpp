// Frames, data packets and pings into a node's links, between its own sends and ticks.

#include "links/links.h"

#include "input.h"

namespace keyspan::fuzz {
namespace {

struct Surroundings final : Clock, Network, links::Links::Listener {
  Time now() const override { return time; }
  WallTime wall() const override { return {}; }
  void send(const Address&, Lane, Bytes frame) override { KS_CHECK(frame.size() <= kMaxFrame); }
  void disconnect(const Address&, Lane) override {}
  void send_datagram(const Address&, Topic topic, const Bytes& bytes) override {
    KS_CHECK(bytes.size() <= max_size(topic));
  }
  void on_message(NodeId, Bytes) override {}
  void on_unreachable(NodeId) override {}

  Time time{1h};
};

}  // namespace

void run(Input input) {
  ClusterMap map;
  for (uint16_t id = 1; id <= 3; ++id) map.members[id] = {.address = {1, id}, .incarnation = id};
  Surroundings world;
  links::Links links(1, map, world, world, world, 1);
  while (!input.empty()) {
    const auto choice = input.value<uint8_t>();
    const auto lane = links::kLanes[choice / 8 % links::kLanes.size()];
    const auto peer = static_cast<uint16_t>(2 + choice / 32 % 2);
    const Bytes bytes = to_bytes(input.piece());
    switch (choice % 8) {
      case 0:
        links.send(peer, lane, bytes);
        break;
      case 1:
        links.on_connection_lost({1, peer}, lane);
        break;
      case 2:
        world.time += 400ms;
        break;
      case 3:
        links.on_datagram({1, peer}, Topic::Links, bytes);
        break;
      case 4:
        links.on_datagram({1, peer}, Topic::DataPackets, bytes);
        break;
      default:
        links.on_frame({1, peer}, lane, bytes);
    }
    links.tick();
    links.flush();
  }
}

}  // namespace keyspan::fuzz
