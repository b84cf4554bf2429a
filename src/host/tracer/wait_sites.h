#pragma once

#include <span>

#include "os/fd.h"
#include "tracer/findings.h"
#include "tracer/library.h"

namespace keyspan::tracer {

// Leads the shared libc's futex waits and wakes to the shim; see shim/locks/futexes.h. The filter cannot
// report them, since every pthread_join of every program would then wait for the tracer.
//
// `room` is shim::keyspan_wait_detours in the process whose memory this is. A second call does nothing.
// Returns the address of a call that could not be led there, such as one that is over 2 GB away.
std::optional<uint64_t> divert_waits(pid_t thread, const os::Fd& memory, std::span<const Library> libc,
                                     uint64_t room, Findings findings);

}  // namespace keyspan::tracer
