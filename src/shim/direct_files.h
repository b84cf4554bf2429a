#pragma once

// Files whose reads pin the reader's pages; see shim/segment_pins.h. The shim cannot guard a read that it
// does not see, so a process that has both a segment and an O_DIRECT file is traced. The shim looks when a
// segment is attached, and the tracer when such a file is opened.

namespace keyspan::shim {

// On a pipe, O_DIRECT means something else and pins nothing, but bouncing does no harm there.
bool is_direct(int fd);

// Also true on FUSE, whose server can choose direct I/O without saying so.
bool may_pin(int fd);

// Has this process traced from now on.
void summon_tracer();

// Call it after attaching a segment.
void guard_direct_files();

}  // namespace keyspan::shim
