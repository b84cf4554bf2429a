#include "shim/segment_pins.h"

#include <aio.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>
#include <cstring>
#include <span>

#include "shim/agent.h"
#include "shim/direct_files.h"
#include "shim/kernel.h"
#include "shim/next.h"
#include "shim/process.h"
#include "shim/segment_door.h"

extern "C" [[noreturn]] void __chk_fail();

namespace keyspan::shim {
namespace {

constexpr size_t kLongestRead = 0x7ffff000;  // the kernel's

KS_NEXT(read, ssize_t(int, void*, size_t))
KS_NEXT(pread, ssize_t(int, void*, size_t, off_t))
KS_NEXT(readv, ssize_t(int, const iovec*, int))
KS_NEXT(preadv, ssize_t(int, const iovec*, int, off_t))
KS_NEXT(preadv2, ssize_t(int, const iovec*, int, off_t, int))
KS_NEXT(fread, size_t(void*, size_t, size_t, FILE*))
KS_NEXT(fread_unlocked, size_t(void*, size_t, size_t, FILE*))
KS_NEXT(aio_read, int(aiocb*))
KS_NEXT(lio_listio, int(int, aiocb* const*, int, sigevent*))

uintptr_t address(const volatile void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

bool is_pipe(int fd) {
  struct stat status{};
  return raw(SYS_fstat, fd, &status) == 0 && (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
}

// fread hands a large buffer straight to the kernel, past the shim.
void guard_stream(FILE* stream, const void* buffer, size_t size) {
  if (touches_segment(address(buffer), size) && may_pin(stream->_fileno)) summon_tracer();
}

// Whole pages, in which a part has the same alignment as its original.
size_t room_for(const iovec& part) {
  const size_t length = address(part.iov_base) % kPageSize + std::min(part.iov_len, kLongestRead);
  return (length + kPageSize - 1) / kPageSize * kPageSize;
}

long read_through(char* buffer, int fd, std::span<const iovec> parts, off_t offset, int flags) {
  auto* copies = reinterpret_cast<iovec*>(buffer);
  char* next = buffer + room_for({nullptr, parts.size_bytes()});
  for (size_t i = 0; i < parts.size(); ++i) {
    copies[i] = {next + address(parts[i].iov_base) % kPageSize, std::min(parts[i].iov_len, kLongestRead)};
    next += room_for(parts[i]);
  }
  const long total = raw(SYS_preadv2, fd, copies, parts.size(), offset, 0, flags);
  for (long i = 0, left = total; left > 0; ++i) {
    const iovec filled{parts[i].iov_base, std::min<size_t>(left, copies[i].iov_len)};
    const uintptr_t page = address(filled.iov_base) / kPageSize * kPageSize;
    if (filled.iov_len > 0 && raw(SYS_madvise, page, room_for(filled), MADV_POPULATE_WRITE) != 0)
      return -EFAULT;
    std::memcpy(filled.iov_base, copies[i].iov_base, filled.iov_len);
    left -= filled.iov_len;
  }
  return total;
}

std::optional<long> bounce_one(int fd, void* buffer, size_t size, off_t offset) {
  const iovec part{buffer, size};
  return touches_segment(address(buffer), size) ? bounce_read(fd, &part, 1, offset, 0) : std::nullopt;
}

bool refuse(const char* what) {
  warn(what, " is refused: it would write to shared memory unseen by other machines. Use a private buffer.");
  return true;
}

bool pins_segment(const iocb& block) {
  const iovec single{reinterpret_cast<void*>(block.aio_buf), block.aio_nbytes};
  std::span<const iovec> parts;
  if (block.aio_lio_opcode == IOCB_CMD_PREAD) parts = {&single, 1};
  if (block.aio_lio_opcode == IOCB_CMD_PREADV && single.iov_len <= IOV_MAX) {
    parts = {static_cast<const iovec*>(single.iov_base), single.iov_len};
  }
  const auto in_segment = [](const iovec& part) {
    return touches_segment(address(part.iov_base), part.iov_len);
  };
  return !parts.empty() && is_direct(block.aio_fildes) && std::ranges::any_of(parts, in_segment) &&
         refuse("an asynchronous O_DIRECT read");
}

// libc's own threads make these reads, past the shim.
bool pins_segment(const aiocb& block) {
  return has_segments() && pins_segment(iocb{.aio_lio_opcode = IOCB_CMD_PREAD,
                                             .aio_fildes = static_cast<uint32_t>(block.aio_fildes),
                                             .aio_buf = address(block.aio_buf),
                                             .aio_nbytes = block.aio_nbytes});
}

// libibverbs is usually loaded late and privately, where RTLD_NEXT does not look.
template <class... Rest>
void* register_unless_segment(const char* name, void* domain, void* start, size_t length, Rest... rest) {
  void* library = dlopen("libibverbs.so.1", RTLD_LAZY | RTLD_NOLOAD);
  void* function = library == nullptr ? nullptr : dlsym(library, name);
  if (library != nullptr) dlclose(library);
  if (function == nullptr || (touches_segment(address(start), length) && refuse("RDMA registration"))) {
    errno = EOPNOTSUPP;
    return nullptr;
  }
  return reinterpret_cast<void* (*)(void*, void*, size_t, Rest...)>(function)(domain, start, length, rest...);
}

}  // namespace

std::optional<long> bounce_read(int fd, const iovec* parts, int count, off_t offset, int flags) {
  if (!has_segments() || count <= 0 || count > IOV_MAX || !may_pin(fd)) return std::nullopt;
  const std::span all(parts, count);
  size_t size = room_for({nullptr, all.size_bytes()});
  bool needed = false;
  for (const iovec& part : all) {
    size += room_for(part);
    needed |= touches_segment(address(part.iov_base), part.iov_len);
  }
  if (!needed) return std::nullopt;

  const long buffer =
      raw(SYS_mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (failed(buffer)) return buffer;
  const long result = read_through(reinterpret_cast<char*>(buffer), fd, all, offset, flags);
  raw(SYS_munmap, buffer, size);
  return result;
}

long submit_unless_pinning(aio_context_t context, long count, iocb** blocks) {
  long safe = has_segments() ? 0 : count;
  while (safe < count && !pins_segment(*blocks[safe])) ++safe;
  return safe == 0 && count > 0 ? -EOPNOTSUPP : raw(SYS_io_submit, context, std::min(safe, count), blocks);
}

KS_EXPORT ssize_t read(int fd, void* buffer, size_t size) {
  const std::optional<long> bounced = bounce_one(fd, buffer, size, -1);
  if (bounced) return to_libc(*bounced);
  const ssize_t count = next_read.get()(fd, buffer, size);
  if (count == 0 && size != 0 && is_pipe(fd)) settle();  // the writer may have ended
  return count;
}

KS_EXPORT ssize_t pread(int fd, void* buffer, size_t size, off_t offset) {
  const std::optional<long> bounced = offset < 0 ? std::nullopt : bounce_one(fd, buffer, size, offset);
  return bounced ? to_libc(*bounced) : next_pread.get()(fd, buffer, size, offset);
}

KS_EXPORT ssize_t readv(int fd, const iovec* parts, int count) {
  const std::optional<long> bounced = bounce_read(fd, parts, count, -1, 0);
  return bounced ? to_libc(*bounced) : next_readv.get()(fd, parts, count);
}

KS_EXPORT ssize_t preadv(int fd, const iovec* parts, int count, off_t offset) {
  const std::optional<long> bounced = offset < 0 ? std::nullopt : bounce_read(fd, parts, count, offset, 0);
  return bounced ? to_libc(*bounced) : next_preadv.get()(fd, parts, count, offset);
}

KS_EXPORT ssize_t preadv2(int fd, const iovec* parts, int count, off_t offset, int flags) {
  const std::optional<long> bounced = bounce_read(fd, parts, count, offset, flags);
  return bounced ? to_libc(*bounced) : next_preadv2.get()(fd, parts, count, offset, flags);
}

KS_EXPORT ssize_t __read_chk(int fd, void* buffer, size_t size, size_t capacity) {
  if (size > capacity) __chk_fail();
  return shim::read(fd, buffer, size);
}

KS_EXPORT ssize_t __pread_chk(int fd, void* buffer, size_t size, off_t offset, size_t capacity) {
  if (size > capacity) __chk_fail();
  return shim::pread(fd, buffer, size, offset);
}

KS_EXPORT size_t fread(void* buffer, size_t size, size_t count, FILE* stream) {
  guard_stream(stream, buffer, size * count);
  return next_fread.get()(buffer, size, count, stream);
}

KS_EXPORT size_t fread_unlocked(void* buffer, size_t size, size_t count, FILE* stream) {
  guard_stream(stream, buffer, size * count);
  return next_fread_unlocked.get()(buffer, size, count, stream);
}

KS_EXPORT size_t __fread_chk(void* buffer, size_t capacity, size_t size, size_t count, FILE* stream) {
  if (size != 0 && count > capacity / size) __chk_fail();
  return shim::fread(buffer, size, count, stream);
}

KS_EXPORT int aio_read(aiocb* block) noexcept {
  return pins_segment(*block) ? to_libc(-EOPNOTSUPP) : next_aio_read.get()(block);
}

KS_EXPORT int lio_listio(int mode, aiocb* const* blocks, int count, sigevent* event) noexcept {
  for (const aiocb* block : std::span(blocks, std::max(count, 0))) {
    if (block != nullptr && block->aio_lio_opcode == LIO_READ && pins_segment(*block))
      return to_libc(-EOPNOTSUPP);
  }
  return next_lio_listio.get()(mode, blocks, count, event);
}

KS_EXPORT void* ibv_reg_mr(void* domain, void* start, size_t length, int access) {
  return register_unless_segment(__func__, domain, start, length, access);
}

KS_EXPORT void* ibv_reg_mr_iova(void* domain, void* start, size_t length, uint64_t iova, int access) {
  return register_unless_segment(__func__, domain, start, length, iova, access);
}

KS_EXPORT void* ibv_reg_mr_iova2(void* domain, void* start, size_t length, uint64_t iova, unsigned access) {
  return register_unless_segment(__func__, domain, start, length, iova, access);
}

// The large-file names, which are the same functions on x86-64.
asm(R"(
  .globl pread64, preadv64, preadv64v2, __pread64_chk, aio_read64, lio_listio64
  .set pread64, pread
  .set preadv64, preadv
  .set preadv64v2, preadv2
  .set __pread64_chk, __pread_chk
  .set aio_read64, aio_read
  .set lio_listio64, lio_listio
)");

}  // namespace keyspan::shim
