#pragma once

// How the shim learns of spread workers; see journal/decisions/spreading-workers.md. Needs no C++ runtime.

#include <cstdint>

namespace keyspan::spread {

// A folder of the node's run directory, which exists once the node has started or taken a spread worker. It
// has a file, named by the pid, for each that runs here with another node's pid. The seconds of its time of
// change are the pid of the worker's parent.
inline constexpr char kGuestMarks[] = "guests";
inline constexpr char kGuestMarksPath[] = "/run/keyspan/guests/";

// A file there whose name ends so says that the origin knows all members of the group that this pid leads.
inline constexpr char kGroupMark[] = ".group";

// A guest's own file ends so while it is only the copy of a forked child, which may yet stay at its origin.
inline constexpr char kArrivalMark[] = ".arriving";

// Of a stand-in's child, which is no child of the worker's.
inline constexpr char kWitnessName[] = "keyspan-witness";

// As the value of a kill, this aims it at the process group of the target's stand-in.
inline constexpr int64_t kStandInsGroup = 1;

// With this value it sends nothing, but waits until the workers have what was sent to their stand-ins.
inline constexpr int64_t kFlushStandIns = 2;

// With this value it passes the stand-in by. That is for SIGKILL, so that the stand-in can still write its
// worker's last output, and for a process group that the worker has made since it started. Anything else
// gives ESRCH.
inline constexpr int64_t kWorkerOnly = 3;

// The same, for the process whose pidfd the sender has at the descriptor in the value's upper half.
inline constexpr uint32_t kWorkerByHandle = 5;

}  // namespace keyspan::spread
