#pragma once

#include <vector>

#include "sim/cluster.h"

namespace keyspan::sim {

// The pages of the segment that would be lost if this incarnation crashed now. It is expelled from a copy of
// each page shard, so the run goes on undisturbed. A shard that has no copy at hand is left out.
std::vector<pages::PageIndex> rehearse_crash(Cluster& cluster, const Origin& origin,
                                             const SegmentInfo& segment);

}  // namespace keyspan::sim
