#pragma once

#include <nlohmann/json.hpp>

namespace keyspan::agent {

class Agent;

// This node's counters, as {"calls": {NAME: histogram}, "faults": histogram, "counters": {NAME: n}, "gauges":
// {NAME: n}}. A histogram has "count", "seconds" and "buckets", of which number i holds times under 2^i
// microseconds.
nlohmann::json activity(Agent& agent);

// Only that user's calls and processes.
nlohmann::json activity(Agent& agent, uint32_t user);

// The seconds that each key space's threads have waited here, as {"spaces": {NAME: {CAUSE: n}}}.
nlohmann::json space_times(Agent& agent);

}  // namespace keyspan::agent
