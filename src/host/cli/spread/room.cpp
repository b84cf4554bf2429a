#include "cli/spread/room.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "shim/runtime/kernel.h"

namespace keyspan::spread {

using shim::marked;

int64_t ready_bytes(int file, short direction) {
  pollfd state{file, direction};
  if (poll(&state, 1, 0) <= 0) return -EAGAIN;
  int unread = 0;
  marked(SYS_ioctl, file, FIONREAD, &unread);
  if (direction == POLLIN)
    return state.revents == POLLHUP && marked(SYS_fcntl, file, F_GETPIPE_SZ) > 0 ? 0 : std::max(unread, 1);
  if ((state.revents & (POLLERR | POLLHUP)) != 0) return -EPIPE;
  return std::max<long>(unread == 0 ? marked(SYS_fcntl, file, F_GETPIPE_SZ) : 0, PIPE_BUF);
}

int64_t reserve(int file, int64_t offset, int64_t size) {
  struct stat status{};
  marked(SYS_fstat, file, &status);
  if (!S_ISREG(status.st_mode)) return marked(SYS_write, file, "", 0) < 0 ? -EINVAL : size;
  if (offset < 0) offset = marked(SYS_lseek, file, 0, SEEK_CUR);
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  size = std::min(size, static_cast<int64_t>(std::min<rlim_t>(limit.rlim_cur, INT64_MAX)) - offset);
  if (size <= 0) return -EFBIG;
  for (;; size /= 2) {
    const long result = marked(SYS_fallocate, file, FALLOC_FL_KEEP_SIZE, offset, size);
    if (result != -ENOSPC && result != -EDQUOT && result != -EFBIG) return size;
    if (size == 1) return result;
  }
}

}  // namespace keyspan::spread
