#pragma once

#include <optional>

#include "spread/protocol.h"

namespace keyspan::spread {

// Has a child of the runner's send the signal, so that it names its sender; see abi/relay_mark.h. `group` is
// the worker's, as the runner numbers it. Gives 0 or an errno, or nothing if no child can have that pid.
std::optional<int> relay(const Signal& signal, const Rights& rights, pid_t group);

}  // namespace keyspan::spread
