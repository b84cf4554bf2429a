#pragma once

#include "base/bytes.h"
#include "model/ids.h"

namespace keyspan {

// Each lane is a connection of its own, so that a call never waits behind pages or repair, nor a miss
// behind long runs of pages, which are bulk. The council tests paths on the last one.
enum class Lane : uint8_t { Council, Calls, Pages, Repair, Bulk, Knocks };
inline constexpr size_t kLaneCount = 6;

constexpr bool is_the_councils(Lane lane) { return lane == Lane::Council || lane == Lane::Knocks; }

// Whom a datagram is for. Data packets carry programs' data. They are sealed with a key that only their two
// agents have, so they get through only once each agent has had a datagram of another topic from the other.
// An echo is `keyspan doctor`'s test of a path, which the transport answers by itself.
enum class Topic : uint8_t { Council, Links, DataPackets, Echo, EchoReply };

inline constexpr size_t kMaxFrame = size_t{4} << 20;
inline constexpr size_t kMaxDatagram = 1200;
inline constexpr size_t kMaxDataPacket = 1400;
inline constexpr size_t kMaxEcho = 1368;  // sealed, it is as large as the largest data packet

constexpr size_t max_size(Topic topic) {
  return topic == Topic::DataPackets ? kMaxDataPacket : topic >= Topic::Echo ? kMaxEcho : kMaxDatagram;
}

// For a frame that tests a connection. It fills several packets, even jumbo ones.
inline Bytes path_padding() { return Bytes(std::string(size_t{20} << 10, '\0')); }

// How protocol code reaches other agents. Peers are authenticated. No method calls back before it returns.
class Network {
 public:
  virtual ~Network() = default;

  // Connects on demand. Frames arrive in order until the connection breaks; those in flight are then lost.
  virtual void send(const Address& to, Lane lane, Bytes frame) = 0;

  // Drops the outgoing connection and what it holds, so that the next frame skips TCP's back-off.
  virtual void disconnect(const Address& to, Lane lane) = 0;

  // May be lost, repeated, delayed or reordered, but never queues behind frames, nor any other behind
  // data packets.
  virtual void send_datagram(const Address& to, Topic topic, const Bytes& datagram) = 0;
};

class NetworkListener {
 public:
  virtual ~NetworkListener() = default;
  virtual void on_frame(const Address& from, Lane lane, Bytes frame) = 0;
  virtual void on_datagram(const Address& from, Topic topic, const Bytes& datagram) = 0;

  // Frames sent to `peer` may have been lost. Not called for disconnect().
  virtual void on_connection_lost(const Address& peer, Lane lane) = 0;
};

}  // namespace keyspan
