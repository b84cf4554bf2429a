#pragma once

// Calls that name a thread or open a pidfd. Only a process's own kernel can serve them, and any other says
// that it is dead.

#include "abi/marshal.h"

namespace keyspan::shim {

// Makes a tgkill or a pidfd_open. Returns its result or -errno, which is not ESRCH while the process lives on
// any node.
long call_targets_kernel(const programs::SystemCall& call);

}  // namespace keyspan::shim
