#pragma once

#include <optional>

#include "programs/marshal.h"

namespace keyspan::shim {

// The shim refuses to make a robust mutex in a segment, but a program with a libc of its own can. The kernel
// cannot mark such a mutex for a dead owner whose node lacks the page, so its waiters look for the owner
// themselves. Takes a futex call, and returns its result if it was such a wait and has been dealt with.
std::optional<long> wait_for_robust_mutex(const programs::SystemCall& call);

}  // namespace keyspan::shim
