#pragma once

// The filter cannot see whether a descriptor is open for direct I/O. So a program without the preloaded shim
// stops at every call once it has both a segment and such a file, and its transfers visit the shim.

#include "abi/marshal.h"
#include "tracer/space.h"

namespace keyspan::tracer {

// Whether this call may give it both.
bool begins_direct_io(pid_t thread, const programs::SystemCall& call, const Space& space);

// Whether shim::vectored_io must see the call.
bool is_direct_transfer(pid_t thread, const programs::SystemCall& call, const Space& space);

}  // namespace keyspan::tracer
