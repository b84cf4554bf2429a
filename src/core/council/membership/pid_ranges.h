#pragma once

// Divides Linux's pids among the nodes. See journal/bugs/pids-come-back-soon.md.

#include <absl/container/btree_map.h>

#include <optional>

#include "model/cluster_map.h"

namespace keyspan::council {

// As `pids_per_node`, it gives each node the largest range that leaves room for over 1,048 nodes.
inline constexpr uint32_t kGradedPids = 0;

// Whether a node with these settings may join. One that asks for graded ranges also joins a cluster whose
// log holds the default of 0.5.0.
bool suits(Settings node, const Settings& cluster);

// The last incarnation with which a restarted cluster's first range follows the old cluster's last. Restored
// objects may name the old processes.
Incarnation resume_rotation(const ClusterMap& old, const Settings& settings);

// Hands out ranges in rotation, so that a dead process's pid stays unused for as long as possible.
class PidRanges {
 public:
  // Call it before each decision, which may take many ranges before the map shows them.
  void begin(const ClusterMap& map, Incarnation last_incarnation);

  // Empty if there is no room.
  std::optional<PidRange> take(const ClusterMap& map, Incarnation last_incarnation);

 private:
  std::optional<PidRange> take_next(uint32_t offset, uint32_t count);

  absl::btree_map<uint32_t, uint32_t> taken_;  // counts by first pid; filled on demand
  std::optional<uint32_t> cursor_;             // the offset at which the last range ended
};

}  // namespace keyspan::council
