#pragma once

// How the council finds a node that is slow. Every node's HealthWatch may complain. The leader then has a
// panel of nodes time each other, and judges their reports. See journal/decisions/relieving-slow-nodes.md.

#include <array>
#include <vector>

#include "base/time.h"
#include "model/cluster_map.h"

namespace keyspan::council {

// A check has this many rounds. A node must be slow in all but one.
inline constexpr size_t kCheckRounds = 4;
inline constexpr Duration kCheckRound = 1s;
inline constexpr size_t kPanelSize = 6;

// A node is slow only beside others: each of its peers needs two more to compare it with.
inline constexpr size_t kFewestToCompare = 4;

// An answer is late if it takes this much longer than others, and a path is long if all do by the second.
inline constexpr Duration kLateBy = 8ms;
inline constexpr Duration kLongerBy = 5ms;

// To the leader.
struct Complaint {
  NodeId from = kNoNode;
  NodeId ward = kNoNode;  // one of the two is slow; if none, the sender has no memory for others' shards

  KS_FIELDS(from, ward)
};

// From the leader to each node of a panel, until it has reported.
struct CheckOrder {
  uint64_t check = 0;
  std::vector<NodeId> panel;

  KS_FIELDS(check, panel)
};

// From one node to another, and back.
struct Echo {
  uint64_t check = 0;  // 0: of a HealthWatch
  uint8_t place = 0;   // of the node that is asked
  uint32_t number = 0;
  Time asked_at;
  bool is_answer = false;

  KS_FIELDS(check, place, number, asked_at, is_answer)
};

// Of one node's echoes to another, in one round.
struct Timings {
  uint16_t answered = 0;
  uint16_t lost = 0;
  uint16_t gaps = 0;  // runs of those
  Duration least{};
  Duration p90{};
  Duration most{};

  KS_FIELDS(answered, lost, gaps, least, p90, most)
};

// From a node of the panel to the leader. Its own figures are for each second of the check.
struct CheckReport {
  uint64_t check = 0;
  NodeId from = kNoNode;
  std::vector<std::array<Timings, kCheckRounds>> peers;  // by place in the panel
  Duration lateness{};                                   // of its timers, summed
  Duration work{};                                       // processor time
  uint64_t bytes = 0;
  bool has_room = true;  // for more shards

  KS_FIELDS(check, from, peers, lateness, work, bytes, has_room)
};

}  // namespace keyspan::council
