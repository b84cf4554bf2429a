#pragma once

#include <optional>
#include <span>
#include <vector>

#include "council/health/messages.h"

namespace keyspan::council {

// For each node of a panel, why it should be relieved, or None. The reports are in the panel's order, and
// each has timings for every place.
//
// Most of a node's peers must find it much slower than the others that they timed at the same moments. So a
// cluster that is evenly overloaded has no outlier, and a slow node's own complaints count for nothing. A
// node that is slow because it does more than the others is spared too: its load would only move with its
// shards.
std::vector<Relief> find_outliers(std::span<const std::optional<CheckReport>> reports);

}  // namespace keyspan::council
