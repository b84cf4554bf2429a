// The calls that change mappings. The pager hears of most changes from the kernel; these wrappers tell it of
// the rest, and return only when shm_nattch is right on every node. They go straight to the kernel, except
// where ordinary memory goes away, which another library's hook may have to hear.

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <cstdarg>
#include <span>

#include "shim/files/forwarded.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/split_locks.h"
#include "shim/memory/foreign_code.h"
#include "shim/memory/memory_hooks.h"
#include "shim/memory/segment.h"
#include "shim/memory/segment_door.h"
#include "shim/memory/segment_link.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using pager::Bell;

uint64_t whole_pages(uint64_t length) { return (length + kPageSize - 1) / kPageSize * kPageSize; }

// Makes a call whose first two arguments are a range.
template <class... Rest>
long change(Bell bell, long number, uintptr_t start, size_t length, Rest... rest) {
  const bool concerned = touches_segment(start, length);
  const long result = raw(number, start, length, rest...);
  if (concerned && number == SYS_munmap && !may_have_own_filter()) await_detaches();
  if (concerned) ring(bell);
  if (concerned && bell == Bell::Settle) unmap_unused_views();
  return result;
}

long map_as_given(uintptr_t start, size_t length, int access, int flags, int fd, off_t offset) {
  if ((flags & MAP_FIXED) != 0) forget_shared_files(start, length);
  if (start == 0) start = place_for(length, access, flags);
  const long result = (flags & MAP_FIXED) == 0
                          ? raw(SYS_mmap, start, length, access, flags, fd, offset)
                          : change(Bell::Settle, SYS_mmap, start, length, access, flags, fd, offset);
  if ((access & PROT_EXEC) != 0 && !failed(result)) inspect_new_code(result, whole_pages(length));
  if (shares_file(access, flags) && !failed(result)) note_shared_file(fd, result, length);
  return result;
}

long map(uintptr_t start, size_t length, int access, int flags, int fd, off_t offset) {
  if ((flags & MAP_ANONYMOUS) != 0 || !is_forwarded(fd))
    return map_as_given(start, length, access, flags, fd, offset);
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long real = open_to_map(fd, flags);
  if (failed(real)) return real;
  const long result = map_as_given(start, length, access, flags, real, offset);
  close_real_file(real);
  return result;
}

long unmap(uintptr_t start, size_t length) {
  forget_shared_files(start, length);
  return change(Bell::Settle, SYS_munmap, start, length);
}

long remap(uintptr_t from, size_t length, size_t new_length, int flags, uintptr_t to) {
  forget_shared_files(from, length);
  const bool moves_segment = touches_segment(from, std::max<size_t>(length, 1));
  const bool covers_segment = (flags & MREMAP_FIXED) != 0 && touches_segment(to, new_length);
  const long result = raw(SYS_mremap, from, length, new_length, flags, to);
  if (moves_segment || covers_segment) ring(Bell::Recount);
  if (covers_segment) unmap_unused_views();
  if (is_placed_code(from) && !failed(result)) inspect_new_code(result, whole_pages(new_length));
  return result;
}

std::optional<uintptr_t> first_read_only(uintptr_t start, size_t length) {
  for (uintptr_t next = start; next - start < length;) {
    const std::optional<Piece> piece = first_piece(next, length - (next - start));
    if (!piece) break;
    if (piece->read_only) return std::max(start, piece->start);
    next = piece->end;
  }
  return std::nullopt;
}

// The kernel would let the program make a read-only attachment writable. Linux
// changes what comes before it, and fails there.
long protect(long number, uintptr_t start, size_t length, int access, int key) {
  if ((access & PROT_WRITE) != 0 && first_read_only(start, length)) {
    forget_listing();
    if (const std::optional<uintptr_t> stop = first_read_only(start, length)) {
      const long error = change(Bell::Recount, number, start, *stop - start, access, key);
      return error != 0 ? error : -EACCES;
    }
  }
  const long result = change(Bell::Recount, number, start, length, access, key);
  if ((access & PROT_WRITE) != 0 && result == 0) expect_patches(start, whole_pages(length));
  if ((access & PROT_EXEC) != 0) inspect_new_code(start, whole_pages(length));
  return result;
}

// Calls `advise(start, length, inside)` for each part of a range, in an attachment or between two.
template <class Advise>
long advise_by_parts(uintptr_t start, uintptr_t end, Advise advise) {
  forget_listing();
  long unmapped = 0;  // as in Linux, a hole is reported after the rest is done
  while (start < end) {
    const std::optional<Piece> piece = first_piece(start, end - start);
    const bool inside = piece && piece->start <= start;
    const uintptr_t stop = !piece ? end : inside ? std::min(piece->end, end) : piece->start;
    const long error = advise(start, stop - start, inside);
    if (error != 0 && (inside || error != -ENOMEM)) return error;
    if (error != 0) unmapped = error;
    start = stop;
  }
  return unmapped;
}

// The kernel would only discard this node's copies.
long remove_pages(uintptr_t start, uintptr_t end) {
  return advise_by_parts(start, end, [](uintptr_t from, uint64_t length, bool inside) -> long {
    if (inside && raw(SYS_msync, from, length, MS_ASYNC | MS_INVALIDATE) == -EBUSY) return -EINVAL;  // locked
    return inside ? ask_pager_held({.verb = pager::Verb::Zero, .address = from, .length = length})
                  : marked(SYS_madvise, from, length, MADV_REMOVE);
  });
}

// An attachment starts with MADV_RANDOM, where Linux's starts with MADV_NORMAL. With the two exchanged,
// advice splits it just where it would split Linux's, and shm_nattch counts the same pieces.
long set_access_pattern(uintptr_t start, uintptr_t end, int advice) {
  const int other = advice == MADV_NORMAL ? MADV_RANDOM : MADV_NORMAL;
  const long result = advise_by_parts(start, end, [&](uintptr_t from, uint64_t length, bool inside) {
    return marked(SYS_madvise, from, length, inside ? other : advice);
  });
  ring(Bell::Recount);
  return result;
}

// An attachment stays out of core dumps, which would show zeros for its pages that are elsewhere.
long allow_dump(uintptr_t start, uintptr_t end) {
  return advise_by_parts(start, end, [](uintptr_t from, uint64_t length, bool inside) -> long {
    return inside ? 0 : marked(SYS_madvise, from, length, MADV_DODUMP);
  });
}

// The kernel would make a new mapping that the pager does not guard, and fill the segment with zeros.
long rearrange(uintptr_t start, size_t length, int access, size_t page, int flags) {
  forget_listing();
  if (!touches_segment(start, length))
    return marked(SYS_remap_file_pages, start, length, access, page, flags);
  warn(
      "remap_file_pages on shared memory is refused. Attach the segment again, and move pieces with mremap.");
  return -ENOSYS;
}

// Later advice may act on the page tables in ways that the pager cannot follow, as MADV_COLLAPSE and
// MADV_GUARD_INSTALL do.
bool is_known(int advice) {
  constexpr int kDontNeedLocked = 24;
  constexpr int kSoftOffline = 101;
  return advice <= kDontNeedLocked || advice == MADV_HWPOISON || advice == kSoftOffline;
}

long ask_for_report(pager::Verb verb, uintptr_t address) {
  int report = -EMFILE;
  const long error = PagerLink().ask({.verb = verb, .address = address}, -1, &report);
  return error != 0 ? error : report;
}

long advise(uintptr_t start, size_t length, int advice) {
  const bool valid = start % kPageSize == 0 && start + whole_pages(length) > start;
  if (advice == MADV_DONTNEED || advice == MADV_FREE || !valid || !touches_segment(start, length)) {
    return marked(SYS_madvise, start, length, advice);
  }
  if (advice == MADV_REMOVE) return remove_pages(start, start + whole_pages(length));
  if (advice == pager::kAdviceClearLost) return ask_for_report(pager::Verb::ClearLost, start);
  if (advice == pager::kAdviceRestoreIfExact) return ask_for_report(pager::Verb::RestoreIfExact, start);
  if (advice == pager::kAdviceRestoreLost) return ask_for_report(pager::Verb::RestoreLost, start);
  if (advice == pager::kAdviceReadSaved) return ask_for_report(pager::Verb::ReadSaved, start);
  if (advice == MADV_NORMAL || advice == MADV_RANDOM)
    return set_access_pattern(start, start + whole_pages(length), advice);
  if (advice == MADV_DODUMP) return allow_dump(start, start + whole_pages(length));
  if (!is_known(advice)) return -EINVAL;  // as from a kernel that lacks it
  return change(Bell::Recount, SYS_madvise, start, length, advice);
}

// The kernel takes most advice only for the caller's own memory, and then does as madvise would. So it is
// first asked with no ranges.
long advise_process(int pidfd, uintptr_t ranges, size_t count, int advice, unsigned flags) {
  constexpr int kCollapse = 25;
  const bool for_any =
      advice == MADV_COLD || advice == MADV_PAGEOUT || advice == MADV_WILLNEED || advice == kCollapse;
  if (for_any || !is_guarded() || count > IOV_MAX || !OwnMemory().is_readable(ranges, count * sizeof(iovec)))
    return marked(SYS_process_madvise, pidfd, ranges, count, advice, flags);
  if (const long error = marked(SYS_process_madvise, pidfd, ranges, 0, advice, flags)) return error;
  long done = 0;
  for (const iovec& range : std::span(reinterpret_cast<const iovec*>(ranges), count)) {
    if (const long error = advise(reinterpret_cast<uintptr_t>(range.iov_base), range.iov_len, advice))
      return done > 0 ? done : error;
    done += static_cast<long>(range.iov_len);
  }
  return done;
}

std::optional<long> dispatch(long number, const long* a) {
  switch (number) {
    case SYS_shmat:
      return attach_segment(a[0], reinterpret_cast<void*>(a[1]), a[2]);
    case SYS_shmdt:
      return detach_segment(reinterpret_cast<void*>(a[0]));
    case SYS_mmap:
      return map(a[0], a[1], a[2], a[3], a[4], a[5]);
    case SYS_munmap:
      return unmap(a[0], a[1]);
    case SYS_mremap:
      return remap(a[0], a[1], a[2], a[3], a[4]);
    case SYS_mprotect:
    case SYS_pkey_mprotect:
      return protect(number, a[0], a[1], a[2], a[3]);
    case SYS_madvise:
      return advise(a[0], a[1], a[2]);
    case SYS_process_madvise:
      return advise_process(a[0], a[1], a[2], a[3], a[4]);
    case SYS_remap_file_pages:
      return rearrange(a[0], a[1], a[2], a[3], a[4]);
    case SYS_mbind:
      return change(Bell::Recount, number, a[0], a[1], a[2], a[3], a[4], a[5]);
    case kSetHomeNodeCall:
      return change(Bell::Recount, number, a[0], a[1], a[2], a[3]);
    case kSealCall:
    case SYS_mlock:
    case SYS_mlock2:
    case SYS_munlock:
      return change(Bell::Recount, number, a[0], a[1], a[2]);
    default:
      return std::nullopt;
  }
}

uintptr_t address(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

// The function that is to take a range away, or null if that is for the shim to do.
template <class Function>
Function* leave_to_successor(Hookable function, const void* start, size_t length) {
  if (touches_segment(address(start), std::max<size_t>(length, 1))) return nullptr;
  forget_shared_files(address(start), length);
  return reinterpret_cast<Function*>(successor_of(function));
}

}  // namespace

bool segment_syscall(long number, const long (&arguments)[6], long& result) {
  const std::optional<long> made = dispatch(number, arguments);
  if (made) result = *made;
  return made.has_value();
}

static void* map_for(const void* caller, void* start, size_t length, int access, int flags, int fd,
                     off_t offset) {
  if ((flags & MAP_FIXED) != 0 && (access & PROT_EXEC) == 0 && !shares_file(access, flags)) {
    if (auto* next = leave_to_successor<decltype(::mmap)>(Hookable::Map, start, length))
      return next(start, length, access, flags, fd, offset);
  }
  const long result = map(address(start), length, access, flags, fd, offset);
  if (shares_file(access, flags) && !failed(result)) note_mapped_path(fd, caller);
  return reinterpret_cast<void*>(to_libc(result));
}

KS_EXPORT void* mmap(void* start, size_t length, int access, int flags, int fd, off_t offset) noexcept {
  return map_for(__builtin_return_address(0), start, length, access, flags, fd, offset);
}

// One function, as in libc, so that a patch of either covers both.
KS_EXPORT void* mmap64(void* start, size_t length, int access, int flags, int fd, off_t offset) noexcept
    __attribute__((alias("mmap")));

KS_EXPORT int munmap(void* start, size_t length) noexcept {
  auto* next = leave_to_successor<decltype(::munmap)>(Hookable::Unmap, start, length);
  return next != nullptr ? next(start, length) : to_libc(unmap(address(start), length));
}

KS_EXPORT void* mremap(void* from, size_t length, size_t new_length, int flags, ...) noexcept {
  va_list rest;
  va_start(rest, flags);
  void* to = (flags & (MREMAP_FIXED | MREMAP_DONTUNMAP)) != 0 ? va_arg(rest, void*) : nullptr;
  va_end(rest);
  if (!is_placed_code(address(from)) && (to == nullptr || !touches_segment(address(to), new_length))) {
    if (auto* next = leave_to_successor<decltype(::mremap)>(Hookable::Remap, from, length))
      return next(from, length, new_length, flags, to);
  }
  return reinterpret_cast<void*>(to_libc(remap(address(from), length, new_length, flags, address(to))));
}

KS_EXPORT int mprotect(void* start, size_t length, int access) noexcept {
  return to_libc(protect(SYS_mprotect, address(start), length, access, -1));
}

KS_EXPORT int pkey_mprotect(void* start, size_t length, int access, int key) noexcept {
  return to_libc(protect(key == -1 ? SYS_mprotect : SYS_pkey_mprotect, address(start), length, access, key));
}

KS_EXPORT int madvise(void* start, size_t length, int advice) noexcept {
  if (advice == MADV_DONTNEED || advice == MADV_FREE) {
    if (auto* next = reinterpret_cast<decltype(&::madvise)>(successor_of(Hookable::Advise)))
      return next(start, length, advice);
  }
  return to_libc(advise(address(start), length, advice));
}

KS_EXPORT int posix_madvise(void* start, size_t length, int advice) noexcept {
  return advice == POSIX_MADV_DONTNEED ? 0 : -advise(address(start), length, advice);  // as libc's does
}

KS_EXPORT ssize_t process_madvise(int pidfd, const iovec* ranges, size_t count, int advice,
                                  unsigned flags) noexcept {
  return to_libc(advise_process(pidfd, address(ranges), count, advice, flags));
}

KS_EXPORT int remap_file_pages(void* start, size_t length, int access, size_t page, int flags) noexcept {
  return to_libc(rearrange(address(start), length, access, page, flags));
}

KS_EXPORT int mlock(const void* start, size_t length) noexcept {
  return to_libc(change(Bell::Recount, SYS_mlock, address(start), length));
}

KS_EXPORT int mlock2(const void* start, size_t length, unsigned flags) noexcept {
  return to_libc(change(Bell::Recount, SYS_mlock2, address(start), length, flags));
}

KS_EXPORT int munlock(const void* start, size_t length) noexcept {
  return to_libc(change(Bell::Recount, SYS_munlock, address(start), length));
}

}  // namespace keyspan::shim
