#include "shim/files/forwarded.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <utility>

#include "abi/spread_marks.h"
#include "shim/process/process.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/numbered_path.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// Has the kernel report `size` as the request's result. The event must name the request itself, which is
// changed meanwhile. So there must be no other thread to take the event early.
long submit_substitute(long context, iocb* request, long file, long size) {
  const iocb asked = *request;
  request->aio_lio_opcode = IOCB_CMD_PWRITE;
  request->aio_fildes = file;
  request->aio_buf = request->aio_offset = request->aio_rw_flags = 0;
  request->aio_nbytes = size;
  const long result = raw(SYS_io_submit, context, 1, &request);
  *request = asked;
  return result;
}

// Linux too reads a pipe before io_submit returns. It looks for room in the ring before it looks at the
// descriptor, so EBADF shows that the bytes can be reported.
long read_pipe(long context, iocb* request) {
  const int pipe = static_cast<int>(request->aio_fildes);
  if (const long result = submit_substitute(context, request, -1, 0); result != -EBADF) return result;
  const iovec one{reinterpret_cast<void*>(request->aio_buf), request->aio_nbytes};
  const bool is_vectored = request->aio_lio_opcode == IOCB_CMD_PREADV;
  const DescriptorsBorrowed borrowed(DescriptorsBorrowed::Length::Long);
  const long null = marked(SYS_open, "/dev/null", O_WRONLY | O_CLOEXEC);
  if (failed(null)) return -EAGAIN;
  const long size = raw(SYS_preadv2, pipe, is_vectored ? one.iov_base : &one, is_vectored ? one.iov_len : 1,
                        -1, 0, request->aio_rw_flags);
  const SignalsBlocked blocked;
  const long result = failed(size) ? size : submit_substitute(context, request, null, size);
  raw(SYS_close, null);
  return result;
}

long submit_one(long context, uintptr_t entry) {
  const long result = raw(SYS_io_submit, context, 1, entry);
  uintptr_t address = 0;
  iocb request{};
  const bool reads_pipe =
      result == -EINVAL && OwnMemory().read(entry, &address, sizeof address) &&
      OwnMemory().read(address, &request, sizeof request) &&
      (request.aio_lio_opcode == IOCB_CMD_PREAD || request.aio_lio_opcode == IOCB_CMD_PREADV) &&
      marked(SYS_fcntl, request.aio_fildes, F_GETPIPE_SZ) > 0;
  if (!reads_pipe) return result;
  if (!OwnMemory().write(address, &request, sizeof request)) return -EFAULT;
  return read_pipe(context, reinterpret_cast<iocb*>(address));
}

}  // namespace

long open_real_file(int forwarded) {
  struct stat file{};
  spread::FilePlace place;
  if (marked(SYS_fstat, forwarded, &file) != 0 ||
      file.st_ino - spread::kFirstForwardedInode >= spread::kMostFiles ||
      marked(SYS_fgetxattr, forwarded, spread::kPlaceAttribute, &place, sizeof place) != sizeof place)
    return -ENOENT;
  const long found = marked(SYS_open, place.path, O_PATH | O_CLOEXEC);
  if (failed(found)) return found;
  const bool is_same = marked(SYS_fstat, found, &file) == 0 && file.st_dev == place.identity.device &&
                       file.st_ino == place.identity.inode;
  const long access = marked(SYS_fcntl, forwarded, F_GETFL) & O_ACCMODE;
  const long real =
      is_same ? marked(SYS_open, NumberedPath("/proc/thread-self/fd/", found).text, access | O_CLOEXEC)
              : -ENOENT;
  raw(SYS_close, found);
  return real;
}

// It stays open if the file is locked. A close would end the process's own record locks, and another's can
// hide those.
void close_real_file(int real) {
  struct flock lock{.l_type = F_WRLCK};
  marked(SYS_fcntl, real, F_OFD_GETLK, &lock);
  if (lock.l_type == F_UNLCK) raw(SYS_close, real);
}

// The runner refuses the whole list for one such request.
long submit_requests(long context, long count, uintptr_t list) {
  const long whole = raw(SYS_io_submit, context, count, list);
  if (whole != -EINVAL || count <= 0 || !may_have_spread() || !is_single_threaded()) return whole;
  for (long done = 0; done < count; ++done) {
    const long result = submit_one(context, list + done * sizeof(uintptr_t));
    if (failed(result)) return done > 0 ? done : result;
  }
  return count;
}

}  // namespace keyspan::shim
