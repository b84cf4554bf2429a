#include "sim/workload.h"

namespace keyspan::sim {
namespace {

constexpr Duration kRush = 10ms;

}  // namespace

Pending<std::monostate> Workload::think(Process& process) {
  const Duration left = tempo_.rush_end - sim_.now();
  const Duration pause = random_.spread(tempo_.longest_pause / 100, tempo_.longest_pause);
  if (left < 0ns) return process.sleep(pause);
  return process.sleep(left <= kRush ? random_.between(0ms, 1ms) : std::min(pause, left - kRush));
}

bool Workload::carries_on() { return !tempo_.stopping && !gone_ && !random_.percent(2); }

Interruption Workload::impatience(int error) {
  if (random_.percent(70)) return {};
  return {random_.spread(10us, 2s), error};
}

void Workload::unexpected(const Process& process, const char* call, const sysv::Result& result) {
  sim_.require(result.value < 0 && cluster_.audit().objects_lost(), "{} gave {} to {}", call, result.value,
               process.name());
  gone_ = true;
}

}  // namespace keyspan::sim
