// A direct transfer keeps each page held while it faults on the next, and a held page cannot leave its
// node. Transfers that all take pages in ascending order cannot wait for each other in a circle. Any other
// goes through a private buffer, and so holds no page of a segment. So do vmsplice and zero-copy sends, which
// would hold their pages until somebody reads the data, so that they could be neither saved nor moved.

#include "shim/memory/vectored_io.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <span>

#include "shim/files/forwarded.h"
#include "shim/memory/direct_writes.h"
#include "shim/memory/segment_door.h"
#include "shim/proc/states.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/brief_mapping.h"
#include "shim/runtime/next.h"
#include "shim/runtime/node_state.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

constexpr size_t kLongestTransfer = 0x7ffff000;  // the kernel's

KS_NEXT(readv, ssize_t(int, const iovec*, int))
KS_NEXT(writev, ssize_t(int, const iovec*, int))
KS_NEXT(preadv, ssize_t(int, const iovec*, int, off_t))
KS_NEXT(pwritev, ssize_t(int, const iovec*, int, off_t))
KS_NEXT(preadv2, ssize_t(int, const iovec*, int, off_t, int))
KS_NEXT(pwritev2, ssize_t(int, const iovec*, int, off_t, int))
KS_NEXT(sendmsg, ssize_t(int, const msghdr*, int))
KS_NEXT(sendmmsg, int(int, mmsghdr*, unsigned, int))
KS_NEXT(sendto, ssize_t(int, const void*, size_t, int, const sockaddr*, socklen_t))
KS_NEXT(vmsplice, ssize_t(int, const iovec*, size_t, unsigned))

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

bool would_lend(std::span<const iovec> parts) {
  return std::ranges::none_of(parts, [](const iovec& part) { return part.iov_len > SSIZE_MAX; }) &&
         std::ranges::any_of(parts, is_shared);
}

// Whoever reads private memory that was lent sees later stores to it, so this process can from now on tell of
// its writes without a system call. A writable shared mapping keeps the agent from taking it for silent.
void forgo_silence() {
  KS_OF_NODE static constinit std::atomic<bool> done = false;
  if (!done) done = !failed(map_own(kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
}

// How many of the call's bytes go through a private buffer: none, or as many as it could transfer.
size_t bytes_to_bounce(long number, long fd, std::span<const iovec> parts) {
  if (number != SYS_vmsplice) return descends(parts) && may_hold_for_io(fd) ? kLongestTransfer : 0;
  if (!would_lend(parts)) return 0;
  const long capacity = raw(SYS_fcntl, fd, F_GETPIPE_SZ);
  return failed(capacity) || (raw(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) == O_RDONLY ? 0 : capacity;
}

// `buffer` has room for the list and for each shared part. Empty if one of those cannot be used: the kernel
// then says exactly what becomes of the call. A read gives -EFAULT instead, and only afterwards: to try its
// pages first would put them at risk, though it may have nothing for them.
template <class Call>
std::optional<long> bounce_in(std::span<char> buffer, std::span<const iovec> parts, size_t left, bool reads,
                              Call call) {
  const OwnMemory memory;
  const std::span copies(reinterpret_cast<iovec*>(buffer.data()), parts.size());
  buffer = buffer.subspan(whole_pages(parts.size_bytes()));
  for (size_t i = 0; i < parts.size(); ++i) {
    const iovec part = copies[i] = {parts[i].iov_base, std::min(parts[i].iov_len, left)};
    left -= part.iov_len;
    if (!is_shared(part)) continue;
    if (room_for(part) > buffer.size()) return std::nullopt;  // another thread has changed the list
    copies[i].iov_base = &buffer[start_of(part) % kPageSize];
    buffer = buffer.subspan(room_for(part));
    if (!reads && !memory.read(start_of(part), copies[i].iov_base, part.iov_len)) return std::nullopt;
  }

  const long total = call(copies.data());
  for (long i = 0, done = 0; reads && done < total; done += copies[i++].iov_len) {
    const size_t length = std::min<size_t>(copies[i].iov_len, total - done);
    if (copies[i].iov_base != parts[i].iov_base &&
        !memory.write(start_of(parts[i]), copies[i].iov_base, length))
      return -EFAULT;
  }
  return total;
}

// `call` is given a list that names copies of the first `most` bytes.
template <class Call>
std::optional<long> bounce(std::span<const iovec> parts, size_t most, bool reads, Call call) {
  size_t size = whole_pages(parts.size_bytes());
  for (const iovec& part : parts) {
    if (is_shared(part)) size += room_for({part.iov_base, std::min(part.iov_len, most)});
  }
  BriefMapping mapping;
  const long buffer = mapping.map(size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  if (failed(buffer)) return std::nullopt;
  return bounce_in({reinterpret_cast<char*>(buffer), size}, parts, most, reads, call);
}

// Empty too if the kernel will refuse the list.
std::optional<std::span<const iovec>> list_at(long address, long count) {
  if (count <= 0 || count > IOV_MAX || !has_segments() ||
      !OwnMemory().is_readable(address, count * sizeof(iovec)))
    return std::nullopt;
  return std::span(reinterpret_cast<const iovec*>(address), count);
}

// An asynchronous read cannot go through a copy, since nothing runs when it ends, and a write's copy could
// never be freed. As in the kernel, the requests before an invalid one are submitted.
std::optional<long> refuse_descending_request(long context, long count, long list) {
  static constinit std::atomic<bool> warned = false;
  uintptr_t address = 0;
  iocb request{};
  for (long i = 0; i < count && has_segments(); ++i) {
    if (!OwnMemory().read(list + i * sizeof(address), &address, sizeof(address)) ||
        !OwnMemory().read(address, &request, sizeof(request)))
      break;
    if (request.aio_lio_opcode != IOCB_CMD_PREADV && request.aio_lio_opcode != IOCB_CMD_PWRITEV) continue;
    const auto parts = list_at(request.aio_buf, request.aio_nbytes);
    if (!parts || !descends(*parts) || !may_hold_for_io(request.aio_fildes)) continue;
    if (!warned.exchange(true)) {
      warn(
          "io_submit is refused a direct transfer that takes shared memory out of order, since two machines "
          "could "
          "wait for each other's pages for ever. Submit one request for each buffer.");
    }
    return i == 0 ? -EINVAL : raw(SYS_io_submit, context, i, list);
  }
  return std::nullopt;
}

std::optional<long> send_copy(int fd, const msghdr* message, int flags) {
  msghdr copy{};
  if ((flags & MSG_ZEROCOPY) == 0 ||
      !OwnMemory().read(reinterpret_cast<uintptr_t>(message), &copy, sizeof(copy)))
    return std::nullopt;
  forgo_silence();
  const auto parts = list_at(reinterpret_cast<long>(copy.msg_iov), static_cast<long>(copy.msg_iovlen));
  if (!parts || !would_lend(*parts)) return std::nullopt;
  return bounce(*parts, kLongestTransfer, false, [&](iovec* copies) {
    copy.msg_iov = copies;
    return marked(SYS_sendmsg, fd, &copy, flags);
  });
}

std::optional<long> send_copy(int fd, const void* data, size_t size, int flags, const sockaddr* to,
                              socklen_t length) {
  iovec part{const_cast<void*>(data), size};
  const msghdr message{const_cast<sockaddr*>(to), length, &part, 1};
  return send_copy(fd, &message, flags);
}

// As in the kernel, an error or a short send ends the batch.
std::optional<long> send_copies(int fd, mmsghdr* messages, unsigned count, int flags) {
  if ((flags & MSG_ZEROCOPY) == 0) return std::nullopt;
  forgo_silence();
  if (count == 0 || !has_segments()) return std::nullopt;
  for (long done = 0; done < std::min<long>(count, IOV_MAX); ++done) {
    msghdr& message = messages[done].msg_hdr;
    const std::optional<long> copied = send_copy(fd, &message, flags);
    long sent = copied ? *copied : marked(SYS_sendmsg, fd, &message, flags);
    const auto length = static_cast<unsigned>(sent);
    if (!failed(sent) &&
        !OwnMemory().write(reinterpret_cast<uintptr_t>(&messages[done].msg_len), &length, sizeof(length)))
      sent = -EFAULT;
    if (failed(sent)) return done > 0 ? done : sent;
    for (const iovec& part : std::span(message.msg_iov, message.msg_iovlen)) sent -= part.iov_len;
    if (sent < 0) return done + 1;
  }
  return std::min<long>(count, IOV_MAX);
}

template <class Function, class... Rest>
ssize_t transfer(Next<Function>& next, long number, int fd, const iovec* parts, int count, Rest... rest) {
  const long more[2] = {rest...};  // the offset and the flags
  const programs::SystemCall call{number, {fd, reinterpret_cast<long>(parts), count, more[0], 0, more[1]}};
  return forwarding(call, [&] {
    const auto made = vectored_io(call);
    return made ? to_libc(*made) : next.get()(fd, parts, count, rest...);
  });
}

}  // namespace

std::optional<long> vectored_io(const programs::SystemCall& call) {
  const long number = call.number;
  const auto& [fd, list, count, offset, high, flags] = call.arguments;
  if (number == SYS_sendmsg) return send_copy(fd, reinterpret_cast<msghdr*>(list), count);
  if (number == SYS_sendmmsg) return send_copies(fd, reinterpret_cast<mmsghdr*>(list), count, offset);
  if (number == SYS_sendto)
    return send_copy(fd, reinterpret_cast<void*>(list), count, offset, reinterpret_cast<sockaddr*>(high),
                     flags);
  if (number == SYS_vmsplice) forgo_silence();
  prepare_direct_write(call);
  if (number == SYS_io_submit)
    return refuse_descending_request(call.arguments[0], call.arguments[1], call.arguments[2]);
  const bool reads = number == SYS_readv || number == SYS_preadv || number == SYS_preadv2;
  if (!reads && number != SYS_writev && number != SYS_pwritev && number != SYS_pwritev2 &&
      number != SYS_vmsplice)
    return std::nullopt;
  const bool at_position = number == SYS_readv || offset == -1;
  const auto parts = list_at(list, count);
  const size_t most = parts ? bytes_to_bounce(number, fd, *parts) : 0;
  if (most == 0) return std::nullopt;

  long moved = 0;
  const std::optional<long> result = bounce(*parts, most, reads, [&](iovec* copies) {
    return moved = raw(number, fd, copies, count, offset, high, flags);
  });
  const bool is_taken_back =
      result == -EFAULT && moved > 0 && (!at_position || !failed(raw(SYS_lseek, fd, -moved, SEEK_CUR)));
  return is_taken_back ? std::nullopt : result;
}

KS_EXPORT ssize_t readv(int fd, const iovec* parts, int count) {
  const ssize_t total = transfer(next_readv, SYS_readv, fd, parts, count);
  if (total > 0 && parts->iov_len > 0 && !is_shared(*parts))
    review_state(fd, {static_cast<char*>(parts->iov_base), std::min<size_t>(parts->iov_len, total)});
  return total;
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

KS_EXPORT ssize_t vmsplice(int fd, const iovec* parts, size_t count, unsigned flags) {
  const auto made =
      vectored_io({SYS_vmsplice, {fd, reinterpret_cast<long>(parts), static_cast<long>(count), flags}});
  return made ? to_libc(*made) : forwarding(SYS_vmsplice, next_vmsplice.get(), fd, parts, count, flags);
}

KS_EXPORT ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  const std::optional<long> made = send_copy(fd, message, flags);
  return made ? to_libc(*made) : next_sendmsg.get()(fd, message, flags);
}

KS_EXPORT int sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  const std::optional<long> made = send_copies(fd, messages, count, flags);
  return made ? to_libc(*made) : next_sendmmsg.get()(fd, messages, count, flags);
}

KS_EXPORT ssize_t sendto(int fd, const void* data, size_t size, int flags, const sockaddr* to,
                         socklen_t length) {
  const std::optional<long> made = send_copy(fd, data, size, flags, to, length);
  return made ? to_libc(*made) : next_sendto.get()(fd, data, size, flags, to, length);
}

KS_REPLACE_FOR_LIBC(ssize_t, send, "2.2.5", int fd, const void* data, size_t size, int flags) {
  return sendto(fd, data, size, flags, nullptr, 0);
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
