// A written page cannot be saved while a direct transfer holds it, so a release waits. A write that begins
// with its pages here and saved gives it nothing to wait for: no slow disk, and no fault on a lost page. And
// since it waits for the saves under way, transfers that overlap cannot hold a written page for ever.

#include "shim/memory/direct_writes.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <climits>

#include "shim/files/forwarded.h"
#include "shim/memory/segment_door.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

KS_NEXT(write, ssize_t(int, const void*, size_t))
KS_NEXT(pwrite, ssize_t(int, const void*, size_t, off_t))

bool is_direct(long fd) {
  const long flags = raw(SYS_fcntl, fd, F_GETFL);
  return !failed(flags) && (flags & O_DIRECT) != 0;
}

// All three return whether the write needs a save. They leave what is invalid for the kernel to refuse.
bool fetch(long fd, uintptr_t data, size_t size) {
  if (!touches_segment(data, size) || !is_direct(fd)) return false;
  marked(SYS_madvise, data / kPageSize * kPageSize, data % kPageSize + size, MADV_POPULATE_READ);
  return true;
}

bool fetch_list(long fd, uintptr_t list, size_t count) {
  bool found = false;
  iovec part{};
  for (size_t i = 0; i < count && count <= IOV_MAX; ++i) {
    if (!OwnMemory().read(list + i * sizeof(part), &part, sizeof(part))) break;
    found |= fetch(fd, reinterpret_cast<uintptr_t>(part.iov_base), part.iov_len);
  }
  return found;
}

bool fetch_requests(uintptr_t list, long count) {
  bool found = false;
  uintptr_t address = 0;
  iocb request{};
  for (long i = 0; i < count; ++i) {
    if (!OwnMemory().read(list + i * sizeof(address), &address, sizeof(address)) ||
        !OwnMemory().read(address, &request, sizeof(request)))
      break;
    if (request.aio_lio_opcode == IOCB_CMD_PWRITE)
      found |= fetch(request.aio_fildes, request.aio_buf, request.aio_nbytes);
    if (request.aio_lio_opcode == IOCB_CMD_PWRITEV)
      found |= fetch_list(request.aio_fildes, request.aio_buf, request.aio_nbytes);
  }
  return found;
}

bool fetch(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  switch (call.number) {
    case SYS_write:
    case SYS_pwrite64:
      return fetch(a, b, c);
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
      return has_segments() && is_direct(a) && fetch_list(a, b, c);
    case SYS_io_submit:
      return has_segments() && fetch_requests(c, b);
    default:
      return false;
  }
}

}  // namespace

void prepare_direct_write(const programs::SystemCall& call) {
  if (!fetch(call)) return;
  ring(pager::Bell::Save);
  ring(pager::Bell::Save);  // the first answer may have been to another thread's earlier ring
}

KS_REPLACE(ssize_t, write, int fd, const void* data, size_t size) {
  prepare_direct_write({SYS_write, {fd, reinterpret_cast<long>(data), static_cast<long>(size)}});
  return forwarding(SYS_write, next_write.get(), fd, data, size);
}

KS_TWINS(ssize_t, pwrite, pwrite64, int fd, const void* data, size_t size, off_t offset) {
  prepare_direct_write({SYS_pwrite64, {fd, reinterpret_cast<long>(data), static_cast<long>(size)}});
  return forwarding(SYS_pwrite64, next_pwrite.get(), fd, data, size, offset);
}

}  // namespace keyspan::shim
