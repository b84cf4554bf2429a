#pragma once

namespace keyspan::programs {

// A folder of the node's run directory. It has a file, named by the pid, for each process that may have kept
// SEM_UNDO adjustments through an exec. That tells the new program's shim to get an exit word.
inline constexpr char kUndoMarks[] = "undo";
inline constexpr char kUndoMarksPath[] = "/run/keyspan/undo/";

}  // namespace keyspan::programs
