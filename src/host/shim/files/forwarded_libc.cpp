// The part of files/forwarded.h that needs a shared libc.

#include <gnu/libc-version.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <climits>
#include <cstdio>

#include "abi/forwarded_files.h"
#include "shim/files/devices.h"
#include "shim/files/forwarded.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

KS_NEXT(readv, ssize_t(int, const iovec*, int))
KS_NEXT(writev, ssize_t(int, const iovec*, int))
KS_NEXT(syncfs, int(int))
KS_NEXT(epoll_ctl, int(int, int, int, void*))

constinit std::atomic<int> pipe_in_epoll = -1;

long from_libc(long result) { return result == -1 ? -errno : result; }

// These are libc's, so that the thread can be cancelled.
long read_into(long descriptor, const iovec& copy, const void*) {
  return from_libc(next_readv.get()(static_cast<int>(descriptor), &copy, 1));
}

long write_from(long descriptor, const iovec& copy, const void*) {
  return from_libc(next_writev.get()(static_cast<int>(descriptor), &copy, 1));
}

// For vmsplice, which returns once it has moved something.
long copy_to_pipe(int pipe, uintptr_t list, int count) {
  if ((marked(SYS_fcntl, pipe, F_GETFL) & O_ACCMODE) == O_RDONLY)
    return from_libc(::readv(pipe, reinterpret_cast<iovec*>(list), count));
  iovec part{};
  for (int i = 0; i < count && part.iov_len == 0; ++i) {
    if (!OwnMemory().read(list + i * sizeof part, &part, sizeof part)) return -EFAULT;
  }
  int unread = 0;
  forwarded_call({SYS_ioctl, {pipe, FIONREAD, reinterpret_cast<long>(&unread)}});
  const long room = unread == 0 ? forwarded_call({SYS_fcntl, {pipe, F_GETPIPE_SZ}}).value_or(0) : 0;
  part.iov_len = std::min<size_t>(part.iov_len, std::max<long>(room, PIPE_BUF));
  return from_libc(::writev(pipe, &part, 1));
}

// The end of glibc's struct _IO_jump_t, by which stdio makes its system calls. It is part of libc's ABI.
struct StreamCalls {
  static constexpr size_t kOffset = 14 * sizeof(void*);

  ssize_t (*read)(FILE*, void*, ssize_t);
  ssize_t (*write)(FILE*, const void*, ssize_t);
  off_t (*seek)(FILE*, off_t, int);
  int (*close)(FILE*);
  int (*stat)(FILE*, struct stat*);
};

constinit StreamCalls libcs{};

ssize_t read_stream(FILE* stream, void* data, ssize_t size) {
  const iovec part{data, static_cast<size_t>(size)};
  const std::optional<long> result = through_copy(stream->_fileno, {&part, 1}, true, read_into);
  return result ? to_libc(*result) : libcs.read(stream, data, size);
}

ssize_t write_stream(FILE* stream, const void* data, ssize_t size) {
  const iovec part{const_cast<void*>(data), static_cast<size_t>(size)};
  const auto move = [](long, const iovec& copy, const void* to) -> long {
    return libcs.write(static_cast<FILE*>(const_cast<void*>(to)), copy.iov_base,
                       static_cast<ssize_t>(copy.iov_len));
  };
  const std::optional<long> result = through_copy(stream->_fileno, {&part, 1}, false, move, stream);
  return result ? *result : libcs.write(stream, data, size);
}

off_t seek_stream(FILE* stream, off_t offset, int whence) {
  return forwarding({SYS_lseek, {stream->_fileno, offset, whence}},
                    [&] { return libcs.seek(stream, offset, whence); });
}

int close_stream(FILE* stream) {
  return closing(stream->_fileno, [&] { return libcs.close(stream); });
}

int stat_stream(FILE* stream, struct stat* file) {
  const int result = libcs.stat(stream, file);
  if (result == 0 && spread::may_be_forwarded(file->st_ino))
    correct({stream->_fileno, "", AT_EMPTY_PATH}, *file);
  return result;
}

// After ESPIPE, libc's aio_read and aio_write would use the file's own offset.
template <long Number>
long at_offset(int descriptor, long data, long size, long offset) {
  pthread_testcancel();
  return forwarding({Number, {descriptor, data, size, offset}},
                    [&] { return to_libc(raw(Number, descriptor, data, size, offset)); });
}

struct [[gnu::packed]] Jump {
  uint8_t code[6] = {0xff, 0x25};  // to the address that follows
  long (*target)(int, long, long, long);
};

}  // namespace

void divert_libc() {
  const LoadedObject libc = LoadedObject::around(&gnu_get_libc_version);
  const long memory = marked(SYS_open, "/proc/self/mem", O_WRONLY | O_CLOEXEC);
  const auto place_of = [&](const char* name, size_t offset) {
    char* const start = static_cast<char*>(libc.default_version_of(name));
    return start != nullptr ? start + offset : nullptr;
  };
  const auto patch = [&](const char* name, size_t offset, const auto& with) {
    return marked(SYS_pwrite64, memory, &with, sizeof with, place_of(name, offset)) == sizeof with;
  };
  if (const char* calls = place_of("_IO_file_jumps", StreamCalls::kOffset))
    std::memcpy(&libcs, calls, sizeof libcs);
  const StreamCalls ours{read_stream, write_stream, seek_stream, close_stream, stat_stream};
  if (!patch("_IO_file_jumps", StreamCalls::kOffset, ours) ||
      !patch("_IO_wfile_jumps", StreamCalls::kOffset, ours) ||
      !patch("pread64", 0, Jump{.target = at_offset<SYS_pread64>}) ||
      !patch("pwrite64", 0, Jump{.target = at_offset<SYS_pwrite64>}))
    warn(
        "this program's libc cannot be changed, so stdio and aio cannot seek in a spread worker's forwarded "
        "files");
  if (!failed(memory)) raw(SYS_close, memory);
}

std::optional<long> forward_first(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
      return through_copy(call, read_into);
    case SYS_write:
    case SYS_writev:
      return through_copy(call, write_from);
    case SYS_vmsplice:
      return is_forwarded(a) ? std::optional(copy_to_pipe(static_cast<int>(a), b, static_cast<int>(c)))
                             : std::nullopt;
    case SYS_syncfs:
    case SYS_fcntl:
    case SYS_ioctl:
    case SYS_splice:
    case SYS_sendfile:
      return forwarded_call(call);
    default:
      return std::nullopt;
  }
}

void catch_up_with_pipes() {
  spread::ControlCall call{spread::Control::CatchUp};
  if (const int pipe = pipe_in_epoll; pipe >= 0 && is_forwarded(pipe))
    marked(SYS_ioctl, pipe, spread::kControlRequest, &call);
}

KS_REPLACE_FOR_LIBC(int, epoll_ctl, "2.3.2", int poller, int operation, int descriptor, void* event) {
  if (operation == EPOLL_CTL_ADD && is_forwarded(descriptor)) pipe_in_epoll = descriptor;
  return next_epoll_ctl.get()(poller, operation, descriptor, event);
}

KS_REPLACE(int, syncfs, int descriptor) { return forwarding(SYS_syncfs, next_syncfs.get(), descriptor); }

}  // namespace keyspan::shim
