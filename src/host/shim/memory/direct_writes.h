#pragma once

#include "abi/marshal.h"

namespace keyspan::shim {

// Takes any system call, before it is made. If it writes from a segment with O_DIRECT, this returns once the
// data is on this node and the node's pages are saved.
void prepare_direct_write(const programs::SystemCall& call);

}  // namespace keyspan::shim
