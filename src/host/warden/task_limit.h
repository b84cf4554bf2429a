#pragma once

// Makes a fork fail with EAGAIN before a node has more tasks than its range has pids. The node's own pid_max
// cannot, since pids then wrap to 300. But every task also takes a pid in each namespace around its own, so
// the node's lies in an outer one with a low pid_max. That setting is the whole machine's before Linux 6.14,
// and is then left alone. The rules of processes.h apply.

#include "warden/control.h"

namespace keyspan::warden {

// Of a node's pids, these many stay free, to last until init's next look at the cursor.
inline constexpr uint32_t kSparePids = 128;

// Makes both namespaces, starts init as the caller's child, and sets Control::init and init_pid, or gives up.
void start_init(Control& control);

}  // namespace keyspan::warden
