#pragma once

// How a SignalRelay's process is told from a program. Needs no C++ runtime.

#include <cstdint>
#include <string_view>

namespace keyspan::programs {

// As the low half of a kill's value, this has the target's node call setpriority with the high half instead.
// abi/spread_marks.h has the other values.
inline constexpr uint32_t kSetsPriority = 4;

// From the text of /proc/PID/stat. Only a relay and init have both a parent outside the node and no exit
// signal. A process that is being reaped reads as a relay.
constexpr bool is_relay(std::string_view stat) {
  constexpr int kName = 2;
  constexpr int kParent = 4;
  constexpr int kExitSignal = 38;
  const auto is_zero = [&](int wanted) {
    size_t at = stat.rfind(')');
    if (at == stat.npos) return false;
    for (int field = kName; field < wanted && at < stat.size(); ++at) field += stat[at] == ' ' ? 1 : 0;
    return at < stat.size() && stat[at] == '0';
  };
  return !stat.starts_with("1 ") && is_zero(kParent) && is_zero(kExitSignal);
}

}  // namespace keyspan::programs
