#pragma once

// Makes a process's files on NFS follow its System V calls, as they do on one machine. What it has written
// reaches the server before a call that could announce it, and what it has cached is checked after a call
// that could have brought such news. See journal/decisions/network-files.md. Everything here is
// async-signal-safe and leaves errno alone. Without such a file it makes no system call.

#include "abi/marshal.h"

namespace keyspan::shim {

// Ends the program if a write turns out to have failed.
void flush_network_files();

// For any System V call. The second takes its value or -errno.
void order_files_before(const programs::SystemCall& call);
void order_files_after(const programs::SystemCall& call, long result, bool is_visit);

// Call with the result of anything that opens a file.
void note_opened_file(long descriptor);

// Call when the process may have got descriptors in another way.
void note_new_descriptors();

}  // namespace keyspan::shim
