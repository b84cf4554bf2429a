#pragma once

#include <vector>

#include "sim/cluster.h"

namespace keyspan::sim {

// The pages of the segment that would be lost if this incarnation crashed now. It is expelled from a copy of
// each page shard, so the run goes on undisturbed. A shard that has no copy at hand is left out.
std::vector<pages::PageIndex> rehearse_crash(Cluster& cluster, const Origin& origin,
                                             const SegmentInfo& segment);

// What the page's shard has saved of it. Empty if that has no copy at hand.
std::optional<std::string> saved_copy(Cluster& cluster, const SegmentInfo& segment, pages::PageIndex page);

// The saved copies of the `wanted` pages after such a crash, if it loses some and a restore would count as
// exact.
std::optional<std::map<pages::PageIndex, std::string>> rehearse_exact_restore(
    Cluster& cluster, const Origin& origin, const SegmentInfo& segment,
    const std::set<pages::PageIndex>& wanted);

// A page that the incarnation would be given although it only waits for it, if it crashed now. The other
// nodes return all that they have or get, after `delay`. The dead one may still have a page that is its own
// at once, and with no delay, one for which it is next in line.
std::optional<pages::PageIndex> rehearse_crash_in_line(Cluster& cluster, const Origin& origin,
                                                       const SegmentInfo& segment, Duration delay);

}  // namespace keyspan::sim
