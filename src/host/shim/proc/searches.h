#pragma once

namespace keyspan::shim {

// Whether this argv is that of a tool that picks processes by their parents, as `pgrep -P` does.
bool selects_children(char* const* command);

// Says that a search has missed other nodes' processes.
void warn_of_miss();

// Call with a program's argv once it has listed /proc. If it is a tool such as pgrep, and has missed a
// program of its key space on another node, this says so once. Other readers of /proc may want only their own
// node's.
void warn_of_missed_programs(char* const* command);

}  // namespace keyspan::shim
