#pragma once

// Notes are what agents say to each other outside any shard. The first byte names the subject.

#include "node/node.h"

namespace keyspan::agent {

enum class Subject : char { Kill, RollCall, Wake };

inline void send_note(node::Node& node, NodeId to, Subject subject, const Bytes& body) {
  Bytes note = copy_bytes(&subject, 1);
  note.Append(body);
  node.send_note(to, std::move(note));
}

}  // namespace keyspan::agent
