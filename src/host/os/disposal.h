#pragma once

#include "os/fd.h"

namespace keyspan::os {

// Closes a descriptor, but leaves its file's last close to another thread. A user can make that sleep for
// ever, deaf to signals, as with a pipe whose lock a stalled write holds. For one thread.
void dispose_of(Fd descriptor);

}  // namespace keyspan::os
