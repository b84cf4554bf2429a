#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "council/map/delta.h"
#include "council/raft/raft.h"

namespace keyspan::council {

// All that the council replicates.
struct State {
  ClusterMap map;

  // Other than Majority from a founding or recovery until a leader has learned whether the cluster lives on.
  Mandate recovery = Mandate::Majority;

  // Versions in (resumed_from, resumed_at) belong to a history that the last recovery lost.
  MapVersion resumed_from = 0;
  MapVersion resumed_at = 0;

  // The latest nodes to leave the map. One that never got a map does not know that it had joined.
  std::deque<NodeId> departed;

  bool has_departed(NodeId node) const { return std::ranges::count(departed, node) > 0; }
  bool recovering() const { return recovery != Mandate::Majority; }
  KS_FIELDS(map, recovery, resumed_from, resumed_at, departed)
};

// A log entry's change either edits the map or replaces the whole state.
Bytes as_change(const Delta& delta);
Bytes as_change(const State& state);

// The committed state on a voter, and the recent deltas that led to it.
class Ledger {
 public:
  struct Recent {
    Bytes delta;
    Time applied_at;
  };

  // Applies what Raft has committed, and keeps its log short. False if there was nothing new.
  bool catch_up(Raft& raft, Time now);

  const State& state() const { return state_; }
  const ClusterMap& map() const { return state_.map; }
  const Bytes& encoded_map();

  // The deltas after `version`, if they are all still here.
  std::optional<std::vector<Recent>> since(MapVersion version) const;

 private:
  void apply_entry(const Entry& entry, Time now);
  void replace(State state);

  State state_;
  Index applied_ = 0;
  std::optional<uint64_t> resets_;
  Bytes encoded_map_;          // empty when out of date
  std::deque<Recent> recent_;  // the last one made the present version
  size_t recent_bytes_ = 0;
};

}  // namespace keyspan::council
