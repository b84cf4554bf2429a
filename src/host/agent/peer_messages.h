#pragma once

// Peer messages are what agents say to each other outside any shard. The first byte names the subject.

#include "node/node.h"

namespace keyspan::agent {

enum class Subject : char { Kill, Broadcast, Wake, Spread, OrphanedGuests };

inline void send_peer_message(node::Node& node, NodeId to, Subject subject, const Bytes& body) {
  Bytes peer_message = copy_bytes(&subject, 1);
  peer_message.Append(body);
  node.send_peer_message(to, std::move(peer_message));
}

}  // namespace keyspan::agent
