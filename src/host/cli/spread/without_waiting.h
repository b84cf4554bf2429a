#pragma once

#include <cstdint>
#include <span>

namespace keyspan::spread {

// Reads for POLLIN or writes for POLLOUT, and gives a count or -errno. The file's flags are shared with other
// processes, so O_NONBLOCK is not ours to set. The caller must have every signal blocked.
//
// With `may_stop`, a terminal sends a background group its signal, and the result is -EAGAIN.
int64_t move_without_waiting(int file, short direction, std::span<char> bytes, bool may_stop);

// The same for an ioctl.
int64_t control_terminal(int terminal, uint32_t request, uintptr_t argument, bool may_stop);

// The same for a read that leaves its bytes in the pipe.
int64_t peek_at_pipe(int pipe, std::span<char> bytes);

}  // namespace keyspan::spread
