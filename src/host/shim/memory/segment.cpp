// shmat and shmdt.

#include "shim/memory/segment.h"

#include <sys/shm.h>

#include <atomic>

#include "abi/attach_steps.h"
#include "shim/files/network_files.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/named_semaphores.h"
#include "shim/memory/drivers.h"
#include "shim/memory/foreign_code.h"
#include "shim/memory/segment_door.h"
#include "shim/memory/segment_link.h"
#include "shim/move/trigger.h"
#include "shim/process/process.h"

namespace keyspan::shim {
namespace {

// Bounds shmdt's search for the pieces of an attachment.
constinit std::atomic<uint64_t> longest = 0;

long map_through(PagerLink& link, int id, uintptr_t wanted, int flags) {
  const Announcement announcement(id);
  if (!announcement || link.guard() != 0) return -ENOMEM;
  inspect_all_code();
  const pager::Attached attached = pager::attach(link, id, wanted, flags);
  if (failed(attached.address)) return attached.address;
  forget_listing();
  review_attachment(attached.address, attached.is_private);
  if ((flags & SHM_REMAP) != 0) unmap_unused_views();
  if ((flags & SHM_EXEC) != 0) inspect_new_code(attached.address, attached.length);
  for (uint64_t seen = longest;
       attached.length > seen && !longest.compare_exchange_weak(seen, attached.length);) {
  }
  return attached.address;
}

}  // namespace

// The agent takes back an attach whose connection has closed, so it can be made again.
long map_segment(int id, const void* address, int flags) {
  const auto wanted = reinterpret_cast<uintptr_t>(address);
  if (const long error = pager::check_attach(id, wanted, flags)) return error;
  for (;;) {
    PagerLink link;
    const long result = map_through(link, id, wanted, flags);
    if (!failed(result) || !link.was_closed()) return result;
  }
}

long attach_segment(int id, const void* address, int flags) {
  const long result = map_segment(id, address, flags);
  if (!failed(result)) note_segment(id);
  return result;
}

// As in Linux, a piece belongs to the attachment if its offset is its distance from `address`.
long unmap_segment(const void* address) {
  const auto base = reinterpret_cast<uintptr_t>(address);
  if (base % kPageSize != 0) return -EINVAL;
  const SignalsBlocked blocked{SignalsBlocked::OnlyHandled()};
  // Others can see the detach as soon as the mapping goes, so the pages are saved first. The first answer may
  // be to another thread's earlier ring, but the second is to a wait that began after it.
  if (may_have_threads()) ring(pager::Bell::Release);
  ring(pager::Bell::Release);
  forget_listing();
  std::optional<uint64_t> segment;
  for (uintptr_t next = base; next - base < longest;) {
    const std::optional<Piece> piece = first_piece(next, longest - (next - base));
    if (!piece) break;
    next = piece->end;
    if (piece->start - base != piece->page * kPageSize || piece->segment != segment.value_or(piece->segment))
      continue;
    segment = piece->segment;
    raw(SYS_munmap, piece->start, piece->end - piece->start);
  }
  if (!segment) return -EINVAL;
  await_detaches();
  ring(pager::Bell::Release);  // for what other threads wrote meanwhile
  unmap_unused_views();
  return 0;
}

// To the program, a named semaphore is no segment.
long detach_segment(const void* address) {
  flush_network_files();
  return has_named_semaphore(reinterpret_cast<uintptr_t>(address)) ? -EINVAL : unmap_segment(address);
}

KS_EXPORT void* shmat(int id, const void* address, int flags) noexcept {
  move_if_due();
  return reinterpret_cast<void*>(to_libc(attach_segment(id, address, flags)));
}

KS_EXPORT int shmdt(const void* address) noexcept { return to_libc(detach_segment(address)); }

}  // namespace keyspan::shim
