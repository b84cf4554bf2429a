#pragma once

namespace keyspan::shim {

// Call with a program's argv once it has listed /proc. If it is a tool such as pgrep, and has missed a
// program of its key space on another node, this says so once. Other readers of /proc may want only their own
// node's.
void warn_of_missed_programs(char* const* command);

}  // namespace keyspan::shim
