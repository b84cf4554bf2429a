#pragma once

// How the shim learns of spread workers; see journal/decisions/spreading-workers.md. Needs no C++ runtime.

#include <cstdint>

namespace keyspan::spread {

// A folder of the node's run directory, which exists once the node has started or taken a spread worker. It
// has a file, named by the pid, for each that runs here with another node's pid.
inline constexpr char kGuestMarks[] = "guests";
inline constexpr char kGuestMarksPath[] = "/run/keyspan/guests/";

// As the value of a kill, this aims it at the process group of the target's stand-in.
inline constexpr int64_t kStandInsGroup = 1;

// With this value it sends nothing, but waits until the workers have what was sent to their stand-ins.
inline constexpr int64_t kFlushStandIns = 2;

// With this value, SIGKILL goes to the worker of a stand-in, which can then pass on its last output. Any
// other target gives ESRCH.
inline constexpr int64_t kWorkerOnly = 3;

}  // namespace keyspan::spread
