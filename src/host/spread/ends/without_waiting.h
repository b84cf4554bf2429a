#pragma once

// Calls on pipes, terminals and sockets, which give a count or -errno. The file's flags are shared with other
// processes, so O_NONBLOCK is not ours to set. The caller must have every signal blocked.
//
// With `may_stop`, a terminal sends a background group its signal, and the result is -EAGAIN.

#include <cstdint>
#include <span>

#include "base/time.h"

namespace keyspan::spread {

// Reads for POLLIN or writes for POLLOUT, under a Guard.
int64_t move_without_waiting(int file, short direction, std::span<char> bytes, bool may_stop, Time deadline);

// For how long the same call would have waited, as for poll.
int patience_ms(int file, short direction);

int64_t control_terminal(int terminal, uint32_t request, uintptr_t argument, bool may_stop);

}  // namespace keyspan::spread
