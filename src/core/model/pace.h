#pragma once

#include <algorithm>

#include "base/time.h"
#include "model/cluster_map.h"

namespace keyspan {

// Stretches a time-out in a large cluster, where a slow node is asked again by all the others at once.
inline Duration paced(Duration time, const ClusterMap& map) {
  constexpr int64_t kNodesPerPace = 200;
  return time * std::max<int64_t>(std::ssize(map.members), kNodesPerPace) / kNodesPerPace;
}

}  // namespace keyspan
