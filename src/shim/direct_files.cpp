#include "shim/direct_files.h"

#include <dirent.h>
#include <linux/fcntl.h>
#include <linux/magic.h>
#include <sys/ipc.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <atomic>
#include <cstdlib>

#include "shim/kernel.h"
#include "shim/next.h"

namespace keyspan::shim {
namespace {

constexpr unsigned kUniqueMountId = 0x4000;  // STATX_MNT_ID_UNIQUE

KS_NEXT(msgctl, int(int, int, void*))

// statfs asks the server of a network file system, so the last answer is kept: a mount's id, then one bit.
constinit std::atomic<uint64_t> last_mount = 0;

// Without asking any server.
struct statx status_of(int fd) {
  struct statx status{};
  raw(SYS_statx, fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | kUniqueMountId, &status);
  return status;
}

bool is_on_fuse(int fd) {
  const struct statx status = status_of(fd);
  if (!S_ISREG(status.stx_mode)) return false;
  if (const uint64_t last = last_mount; last >> 1 == status.stx_mnt_id) return (last & 1) != 0;
  struct statfs system{};
  const bool fuse = raw(SYS_fstatfs, fd, &system) != 0 || system.f_type == FUSE_SUPER_MAGIC;
  last_mount = status.stx_mnt_id << 1 | uint64_t{fuse};
  return fuse;
}

bool has_direct_file(long folder) {
  alignas(dirent64) char entries[1024];
  for (long size = 0; (size = raw(SYS_getdents64, folder, entries, sizeof(entries))) > 0;) {
    for (long at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + at);
      at += entry->d_reclen;
      const auto fd = static_cast<int>(strtol(entry->d_name, nullptr, 10));
      const long flags = raw(SYS_fcntl, fd, F_GETFL);
      if (flags >= 0 && (flags & (O_DIRECT | O_WRONLY)) == O_DIRECT && !S_ISFIFO(status_of(fd).stx_mode))
        return true;
    }
  }
  return false;
}

// A signal can interrupt the wait in which the tracer hears of an O_DIRECT file.
template <class Call>
int despite_signals(bool direct, Call call) {
  for (;;) {
    if (const int result = call(); result >= 0 || errno != EINTR || !direct) return result;
  }
}

}  // namespace

bool is_direct(int fd) {
  const long flags = raw(SYS_fcntl, fd, F_GETFL);
  return flags >= 0 && (flags & O_DIRECT) != 0;
}

bool may_pin(int fd) { return is_direct(fd) || is_on_fuse(fd); }

// Any System V call that is made past the shim does it, unless a handler interrupts that call.
void summon_tracer() {
  const SignalsBlocked blocked;
  const int error = errno;
  next_msgctl.get()(-1, IPC_STAT, nullptr);
  errno = error;
}

void guard_direct_files() {
  const long folder = raw(SYS_open, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (failed(folder)) return;
  const bool found = has_direct_file(folder);
  raw(SYS_close, folder);
  if (found) summon_tracer();
}

// The last parameter stands for an optional one, which x86-64 passes in the same register.
#define KS_DESPITE_SIGNALS(name, direct, parameters, ...)                           \
  namespace {                                                                       \
  KS_NEXT(name, int parameters)                                                     \
  }                                                                                 \
  KS_EXPORT int name parameters {                                                   \
    return despite_signals(direct, [&] { return next_##name.get()(__VA_ARGS__); }); \
  }

KS_DESPITE_SIGNALS(open, flags& O_DIRECT, (const char* path, int flags, int mode), path, flags, mode)
KS_DESPITE_SIGNALS(open64, flags& O_DIRECT, (const char* path, int flags, int mode), path, flags, mode)
KS_DESPITE_SIGNALS(__open_2, flags& O_DIRECT, (const char* path, int flags), path, flags)
KS_DESPITE_SIGNALS(__open64_2, flags& O_DIRECT, (const char* path, int flags), path, flags)
KS_DESPITE_SIGNALS(openat, flags& O_DIRECT, (int at, const char* path, int flags, int mode), at, path, flags,
                   mode)
KS_DESPITE_SIGNALS(openat64, flags& O_DIRECT, (int at, const char* path, int flags, int mode), at, path,
                   flags, mode)
KS_DESPITE_SIGNALS(fcntl, command == F_SETFL, (int fd, int command, long value), fd, command, value)
KS_DESPITE_SIGNALS(fcntl64, command == F_SETFL, (int fd, int command, long value), fd, command, value)

}  // namespace keyspan::shim
