// A state that is read from /proc may need review.

#include <unistd.h>

#include "shim/files/forwarded.h"
#include "shim/proc/states.h"
#include "shim/process/process.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

extern "C" [[noreturn]] void __chk_fail();

namespace keyspan::shim {
namespace {

KS_NEXT(read, ssize_t(int, void*, size_t))
KS_NEXT(pread, ssize_t(int, void*, size_t, off_t))

KS_NEXT(sendfile, ssize_t(int, int, off_t*, size_t))
KS_NEXT(splice, ssize_t(int, off_t*, int, off_t*, size_t, unsigned))
KS_NEXT(lseek, off_t(int, off_t, int))

}  // namespace

KS_EXPORT ssize_t read(int fd, void* buffer, size_t size) {
  const ssize_t count = forwarding(SYS_read, next_read.get(), fd, buffer, size);
  if (count <= 0) return count;
  return to_libc(review_read(fd, std::span(static_cast<char*>(buffer), size), count, Reading::AtPosition));
}

KS_TWINS(ssize_t, pread, pread64, int fd, void* buffer, size_t size, off_t offset) {
  const ssize_t count = forwarding(SYS_pread64, next_pread.get(), fd, buffer, size, offset);
  if (count <= 0 || offset != 0) return count;
  return to_libc(review_read(fd, std::span(static_cast<char*>(buffer), size), count, Reading::AtStart));
}

KS_TWINS(ssize_t, sendfile, sendfile64, int to, int from, off_t* offset, size_t size) {
  return forwarding(SYS_sendfile, next_sendfile.get(), to, from, offset, size);
}

KS_REPLACE_FOR_LIBC(ssize_t, splice, "2.5", int from, off_t* from_offset, int to, off_t* to_offset,
                    size_t size, unsigned flags) {
  return forwarding(SYS_splice, next_splice.get(), from, from_offset, to, to_offset, size, flags);
}

KS_TWINS(off_t, lseek, lseek64, int fd, off_t offset, int whence) {
  if (whence == SEEK_CUR) offset = step_back_in_state(fd, offset);
  return forwarding(SYS_lseek, next_lseek.get(), fd, offset, whence);
}

KS_EXPORT ssize_t __read_chk(int fd, void* buffer, size_t size, size_t capacity) {
  if (size > capacity) __chk_fail();
  return shim::read(fd, buffer, size);
}

}  // namespace keyspan::shim
