#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <utility>

#include "base/fields.h"

namespace keyspan {

// One life of an agent process, drawn at random when it starts. Shard copies live in its memory, so a
// restarted agent is a different node at the same address.
using NodeId = uint64_t;
inline constexpr NodeId kNoNode = 0;

// One admission of a node to run programs. The council counts these up from 1 over the whole cluster.
// An expelled node keeps its NodeId and its shard copies, and comes back under a new incarnation.
using Incarnation = uint32_t;
inline constexpr Incarnation kNoIncarnation = 0;

// Who sent a command to a shard, and so who owns the sleepers, undo lists and page rights that it made.
struct Origin {
  Incarnation incarnation = kNoIncarnation;
  NodeId node = kNoNode;

  auto operator<=>(const Origin&) const = default;
  KS_FIELDS(incarnation, node)
};

// Object shards come first, then page shards.
using ShardId = uint16_t;

// Counts the chains that a shard has had or been promised.
using Epoch = uint32_t;

// Counts changes to the cluster map.
using MapVersion = uint64_t;

// Where an agent listens, for both TCP and UDP. IPv4, in host byte order.
struct Address {
  uint32_t ip = 0;
  uint16_t port = 0;

  // Stands for a machine whose address is unknown. Nothing is sent there.
  static Address nowhere(uint32_t number) { return {number, 0}; }
  bool is_nowhere() const { return port == 0; }

  auto operator<=>(const Address&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.ip, address.port);
  }
  KS_FIELDS(ip, port)
};

std::string to_string(const Address& address);

// Counted up and never reused, so a name that is removed and made again is another space.
using KeySpaceId = uint64_t;

// A shared memory segment as the page layer knows it.
struct SegmentInfo {
  uint64_t id = 0;       // never reused, unlike the System V id
  uint64_t size = 0;     // bytes, as asked for
  MapVersion born = 0;   // a page shard lost at or after this version may have held its pages
  uint32_t creator = 0;  // the user to whom its pages are charged
  KeySpaceId space = 0;

  bool operator==(const SegmentInfo&) const = default;
  KS_FIELDS(id, size, born, creator, space)
};

}  // namespace keyspan
