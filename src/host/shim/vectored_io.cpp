// A direct transfer keeps each page held while it faults on the next, and a held page cannot leave its
// node. Transfers that all take pages in ascending order cannot wait for each other in a circle. Any other
// goes through a private buffer, and so holds no page of a segment.

#include "shim/vectored_io.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <span>

#include "shim/next.h"
#include "shim/own_memory.h"
#include "shim/segment_door.h"

namespace keyspan::shim {
namespace {

constexpr size_t kLongestTransfer = 0x7ffff000;  // the kernel's

KS_NEXT(readv, ssize_t(int, const iovec*, int))
KS_NEXT(writev, ssize_t(int, const iovec*, int))
KS_NEXT(preadv, ssize_t(int, const iovec*, int, off_t))
KS_NEXT(pwritev, ssize_t(int, const iovec*, int, off_t))
KS_NEXT(preadv2, ssize_t(int, const iovec*, int, off_t, int))
KS_NEXT(pwritev2, ssize_t(int, const iovec*, int, off_t, int))

uintptr_t start_of(const iovec& part) { return reinterpret_cast<uintptr_t>(part.iov_base); }
bool is_shared(const iovec& part) { return touches_segment(start_of(part), part.iov_len); }
size_t whole_pages(size_t size) { return (size + kPageSize - 1) / kPageSize * kPageSize; }

// A part's copy has its alignment, so that the kernel accepts or refuses both alike.
size_t room_for(const iovec& part) { return whole_pages(start_of(part) % kPageSize + part.iov_len); }

// False too if the kernel will refuse the list.
bool descends(std::span<const iovec> parts) {
  std::pair<uint64_t, uint64_t> last;  // segment and page
  bool found = false;
  for (const iovec& part : parts) {
    const uintptr_t end = start_of(part) + part.iov_len;
    if (part.iov_len > SSIZE_MAX || end < start_of(part)) return false;
    for (uintptr_t next = start_of(part); next < end;) {
      const std::optional<Piece> piece = first_piece(next, end - next);
      if (!piece) break;
      const auto place = [&](uintptr_t address) {
        return std::pair<uint64_t, uint64_t>(piece->segment,
                                             piece->page + (address - piece->start) / kPageSize);
      };
      found |= place(std::max(next, piece->start)) < last;
      next = std::min(end, piece->end);
      last = place(next - 1);
    }
  }
  return found;
}

// A FUSE server can choose direct I/O without the program's knowledge.
bool may_hold_for_io(long fd) {
  const long flags = raw(SYS_fcntl, fd, F_GETFL);
  struct statfs system{};
  return !failed(flags) && raw(SYS_fstatfs, fd, &system) == 0 && system.f_type != PIPEFS_MAGIC &&
         ((flags & O_DIRECT) != 0 || system.f_type == FUSE_SUPER_MAGIC);
}

// `buffer` has room for the list and for each shared part. Empty if one of those cannot be used: the kernel
// then says exactly what becomes of the call.
std::optional<long> bounce(const programs::SystemCall& call, bool reads, std::span<const iovec> parts,
                           std::span<char> buffer) {
  const OwnMemory memory;
  const std::span copies(reinterpret_cast<iovec*>(buffer.data()), parts.size());
  buffer = buffer.subspan(whole_pages(parts.size_bytes()));
  size_t left = kLongestTransfer;
  for (size_t i = 0; i < parts.size(); ++i) {
    const iovec part = copies[i] = {parts[i].iov_base, std::min(parts[i].iov_len, left)};
    left -= part.iov_len;
    if (!is_shared(part)) continue;
    if (room_for(part) > buffer.size()) return std::nullopt;  // another thread has changed the list
    copies[i].iov_base = &buffer[start_of(part) % kPageSize];
    buffer = buffer.subspan(room_for(part));
    const uintptr_t page = start_of(part) / kPageSize * kPageSize;
    if (reads ? marked(SYS_madvise, page, room_for(part), MADV_POPULATE_WRITE) != 0
              : !memory.read(start_of(part), copies[i].iov_base, part.iov_len))
      return std::nullopt;
  }

  const auto& [fd, list, count, offset, high, flags] = call.arguments;
  const long total = raw(call.number, fd, copies.data(), count, offset, high, flags);
  for (long i = 0, done = 0; reads && done < total; done += copies[i++].iov_len) {
    const size_t length = std::min<size_t>(copies[i].iov_len, total - done);
    if (copies[i].iov_base != parts[i].iov_base &&
        !memory.write(start_of(parts[i]), copies[i].iov_base, length))
      return -EFAULT;
  }
  return total;
}

template <class Function, class... Rest>
ssize_t transfer(Next<Function>& next, long number, int fd, const iovec* parts, int count, Rest... rest) {
  const long more[2] = {rest...};  // the offset and the flags
  const auto made = vectored_io({number, {fd, reinterpret_cast<long>(parts), count, more[0], 0, more[1]}});
  return made ? to_libc(*made) : next.get()(fd, parts, count, rest...);
}

}  // namespace

std::optional<long> vectored_io(const programs::SystemCall& call) {
  const long number = call.number;
  const bool reads = number == SYS_readv || number == SYS_preadv || number == SYS_preadv2;
  if (!reads && number != SYS_writev && number != SYS_pwritev && number != SYS_pwritev2) return std::nullopt;
  const auto& [fd, list, count, offset, high, flags] = call.arguments;
  if (count <= 0 || count > IOV_MAX || !has_segments()) return std::nullopt;
  const std::span parts(reinterpret_cast<const iovec*>(list), count);
  if (!OwnMemory().is_readable(list, parts.size_bytes()) || !descends(parts) || !may_hold_for_io(fd))
    return std::nullopt;

  size_t size = whole_pages(parts.size_bytes());
  for (const iovec& part : parts) {
    if (is_shared(part)) size += room_for({part.iov_base, std::min(part.iov_len, kLongestTransfer)});
  }
  const long buffer =
      raw(SYS_mmap, 0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (failed(buffer)) return std::nullopt;
  const std::optional<long> result = bounce(call, reads, parts, {reinterpret_cast<char*>(buffer), size});
  raw(SYS_munmap, buffer, size);
  return result;
}

KS_EXPORT ssize_t readv(int fd, const iovec* parts, int count) {
  return transfer(next_readv, SYS_readv, fd, parts, count);
}

KS_EXPORT ssize_t writev(int fd, const iovec* parts, int count) {
  return transfer(next_writev, SYS_writev, fd, parts, count);
}

KS_EXPORT ssize_t preadv(int fd, const iovec* parts, int count, off_t offset) {
  return transfer(next_preadv, SYS_preadv, fd, parts, count, offset);
}

KS_EXPORT ssize_t pwritev(int fd, const iovec* parts, int count, off_t offset) {
  return transfer(next_pwritev, SYS_pwritev, fd, parts, count, offset);
}

KS_EXPORT ssize_t preadv2(int fd, const iovec* parts, int count, off_t offset, int flags) {
  return transfer(next_preadv2, SYS_preadv2, fd, parts, count, offset, flags);
}

KS_EXPORT ssize_t pwritev2(int fd, const iovec* parts, int count, off_t offset, int flags) {
  return transfer(next_pwritev2, SYS_pwritev2, fd, parts, count, offset, flags);
}

// The large-file names, which are the same functions on x86-64.
asm(R"(
  .globl preadv64, pwritev64, preadv64v2, pwritev64v2
  .set preadv64, preadv
  .set pwritev64, pwritev
  .set preadv64v2, preadv2
  .set pwritev64v2, pwritev2
)");

}  // namespace keyspan::shim
