#include "sim/runs.h"
namespace keyspan::sim {
std::span<const Scenario> scenarios() { return {}; }
}  // namespace keyspan::sim
