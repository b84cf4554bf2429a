#pragma once

// What the council has decided. Every node holds a copy, which only moves forward but may skip versions.

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "model/ids.h"
#include "model/machine.h"
#include "model/settings.h"

namespace keyspan {

struct PidRange {
  uint32_t first = 0;
  uint32_t count = 0;

  bool contains(int64_t pid) const { return pid >= first && pid - first < count; }
  bool operator==(const PidRange&) const = default;
  KS_FIELDS(first, count)
};

// Why a member's last incarnation ended.
enum class Expulsion : uint8_t { None, Silent, Unreachable, Replaced, Forgotten, ProgramsGone };

// Why a member is relieved of its shards. It still runs programs, and takes shards again when they need it.
enum class Relief : uint8_t { None, Ordered, Lossy, Distant, Congested, Starved };

inline const char* describe(Relief relief) {
  switch (relief) {
    case Relief::Ordered:
      return "an operator asked for that";
    case Relief::Lossy:
      return "its link loses packets";
    case Relief::Distant:
      return "its round trips are long";
    case Relief::Congested:
      return "packets queue on its link";
    case Relief::Starved:
      return "its agent keeps stalling, though it does little work";
    case Relief::None:
      break;
  }
  return "";
}

// A node whose memory may still exist. It leaves the map when another agent takes its address, when it
// has drained, or on an operator's word.
struct Member {
  Address address;
  std::string name;
  std::string domain;                        // copies of a shard go to different failure domains
  Incarnation incarnation = kNoIncarnation;  // none while expelled
  PidRange pids;
  bool suspected = false;
  bool draining = false;
  bool forgotten = false;                 // by an operator: it leaves the map when its lease has ended
  Expulsion expulsion = Expulsion::None;  // ProgramsGone is set before the incarnation ends
  Relief relief = Relief::None;

  // Whether its programs may be dead. A node that has only lost those keeps its shards.
  bool is_in_doubt() const { return suspected || expulsion != Expulsion::None; }
  bool stays() const { return !suspected && !draining; }
  bool is_relieved() const { return relief != Relief::None; }
  bool sheds_shards() const { return draining || is_relieved(); }
  bool operator==(const Member&) const = default;

  // The relief has the upper half of a byte, which council logs before format 3 left at zero.
  template <class Out>
  void save(Out& out) const {
    const uint8_t reasons = static_cast<uint8_t>(expulsion) | static_cast<uint8_t>(relief) << 4;
    out(address, name, domain, incarnation, pids, suspected, draining, forgotten, reasons);
  }
  template <class In>
  void load(In& in) {
    uint8_t reasons = 0;
    in(address, name, domain, incarnation, pids, suspected, draining, forgotten, reasons);
    expulsion = static_cast<Expulsion>(reasons & 0xf);
    relief = static_cast<Relief>(reasons >> 4);
  }
};

// Head first, tail last.
using Chain = absl::InlinedVector<NodeId, 3>;

// A chain that the council has promised. `source`, a member of the active chain, seals its copy, sends it
// to the new members and asks for activation. The old chain may be sealed from the moment a move is
// published, so a move is never withdrawn: it is activated, or replaced by one with a higher epoch.
struct Move {
  Epoch epoch = 0;
  Chain chain;
  NodeId source = kNoNode;

  bool operator==(const Move&) const = default;
  KS_FIELDS(epoch, chain, source)
};

struct Placement {
  Epoch epoch = 0;
  Chain chain;  // empty before the shard's first chain, and while it is lost
  std::optional<Move> move;
  Epoch birth = 0;         // the members of this epoch's chain start the shard empty
  bool lost = false;       // every copy is gone; calls fail until the shard is born again
  MapVersion lost_at = 0;  // the version that last gave a lost shard a new birth, or 0

  bool operator==(const Placement&) const = default;
  KS_FIELDS(epoch, chain, move, birth, lost, lost_at)
};

// A node that heads fewer object shards may take one more without giving one up. Otherwise, with more than
// 256 nodes, a master could not head even the shards of its own queues.
inline constexpr int kHeadsWithoutExchange = 4;

// How long a domain may take to start or stop, a machine at a time.
inline constexpr Duration kDomainStart = 30min;

// Drawn at random each time the whole cluster starts.
using ClusterId = uint64_t;

struct ClusterMap {
  ClusterId cluster = 0;
  MapVersion version = 0;  // 0 until the node has heard from the council
  Settings settings;
  Incarnation last_incarnation = kNoIncarnation;
  absl::btree_map<NodeId, Member> members;
  std::vector<Placement> shards;  // settings.shard_count() of them once version > 0

  const Member* find(NodeId node) const {
    auto found = members.find(node);
    return found == members.end() ? nullptr : &found->second;
  }

  // Whether this map is new enough to know of the origin's admission.
  bool knows(const Origin& origin) const { return origin.incarnation <= last_incarnation; }

  // The members that could hold the copies if `leaver` drained.
  int staying_without(NodeId leaver) const {
    int count = 0;
    for (const auto& [node, member] : members) count += node != leaver && member.stays() ? 1 : 0;
    return count;
  }

  // Requires knows(origin).
  Standing standing(const Origin& origin) const {
    const Member* member = find(origin.node);
    if (member == nullptr || member->incarnation != origin.incarnation) return Standing::Expelled;
    return member->is_in_doubt() ? Standing::Suspected : Standing::Trusted;
  }

  bool operator==(const ClusterMap&) const = default;
  KS_FIELDS(cluster, version, settings, last_incarnation, members, shards)
};

// What differs between a node's previous map and its present one.
struct MapChange {
  std::vector<ShardId> shards;
  std::vector<NodeId> members;  // added, changed or removed
};

}  // namespace keyspan
