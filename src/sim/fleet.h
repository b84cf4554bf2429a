#pragma once

#include "sim/meter.h"
#include "sim/runs.h"

namespace keyspan::sim {

inline constexpr int kProcessesPerNode = 6;

// Default settings, on a network like that of small rented machines.
Blueprint small_machines(const Fleet& fleet);

// Ends once the shards are spread over all who came, and the cluster has had its rest.
void start_up(Cluster& cluster, const Fleet& fleet, Meter& meter);

}  // namespace keyspan::sim
