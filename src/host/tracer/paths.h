#pragma once

#include <sys/types.h>

#include <string_view>

#include "abi/marshal.h"

namespace keyspan::tracer {

// For a call that shim::looks_at_path: true only if it surely neither names a process in /proc nor sleeps, as
// the open of a FIFO does. It asks no file system, because a FUSE server may be waiting for this tracer.
// An untraced thread without handlers may sleep too, since nothing interrupts it.
bool is_plain_look(pid_t thread, const programs::SystemCall& call, bool is_traced);

// Whether the kernel may answer such a call from a signal's relay, or from an old copy of a /proc/PID.
bool may_find_stand_in(pid_t thread, const programs::SystemCall& call);

// For unlink or unlinkat.
bool may_remove_semaphore(pid_t thread, const programs::SystemCall& call);

// Whether the thread's node has no process of its own with this pid.
bool may_be_relay(pid_t thread, std::string_view pid);

bool is_proc_folder(pid_t thread, int descriptor);

// Before an open, and after it, when a driver's device counts too. Neither asks a file's server.
bool may_open_network_file(pid_t thread, const programs::SystemCall& call);
bool may_need_review(pid_t thread, int descriptor);

}  // namespace keyspan::tracer
