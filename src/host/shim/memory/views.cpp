#include "shim/memory/views.h"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "shim/memory/segment_door.h"
#include "shim/runtime/node_state.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/process_lock.h"
#include "shim/runtime/questions.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// A view counts against `ulimit -v`, and may take only this part of it.
constexpr uint64_t kShareOfLimit = 256;

struct PageView {
  std::atomic<uintptr_t> start = 0;  // set last, and 0 if this entry is free
  std::atomic<uint64_t> segment = 0;
  std::atomic<uint64_t> page = 0;
};

constinit ProcessLock changing;
KS_OF_NODE constinit std::array<PageView, 1024> page_views;

uint64_t room_for_view() {
  rlimit limit{};
  raw(SYS_prlimit64, 0, RLIMIT_AS, nullptr, &limit);
  return limit.rlim_cur / kShareOfLimit;
}

uint64_t page_at(const Piece& piece, uintptr_t address) {
  return piece.page + (address - piece.start) / kPageSize;
}

uintptr_t find_page_view(uint64_t segment, uint64_t page) {
  for (const PageView& view : page_views) {
    const uintptr_t start = view.start;
    if (start != 0 && view.segment == segment && view.page == page && view.start == start) return start;
  }
  return 0;
}

// Duplicates a page of an attachment, which takes no descriptor. The pager knows the copy for a view by its
// address. Returns 0 on failure.
uintptr_t map_page_view(uint64_t segment, uint64_t page, uintptr_t source) {
  // The gap after it keeps the kernel from merging two views.
  const long start = map_in_own_area(2 * kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (failed(start)) return 0;
  marked(SYS_munmap, start + kPageSize, kPageSize);
  const bool is_mapped =
      raw(SYS_mremap, source, 0, kPageSize, MREMAP_MAYMOVE | MREMAP_FIXED, start) == start &&
      raw(SYS_mprotect, start, kPageSize, PROT_READ) == 0 &&
      marked(SYS_madvise, start, kPageSize, MADV_DOFORK) == 0;
  marked(SYS_munlock, start, kPageSize);
  // Another thread may have replaced the attachment.
  forget_listing();
  const std::optional<Piece> piece = first_piece(source, 1);
  if (is_mapped && piece && piece->segment == segment && page_at(*piece, source) == page) return start;
  marked(SYS_munmap, start, kPageSize);
  return 0;
}

uintptr_t add_page_view(uint64_t segment, uint64_t page, uintptr_t source) {
  const SignalsBlocked blocked;
  const ProcessLock::Held held(changing);
  if (const uintptr_t start = find_page_view(segment, page)) return start;
  const auto allowed = std::span(page_views).first(std::min(page_views.size(), room_for_view() / kPageSize));
  const auto free = std::ranges::find_if(allowed, [](const PageView& view) { return view.start == 0; });
  if (free == allowed.end()) return 0;
  free->segment = segment;
  free->page = page;
  free->start = map_page_view(segment, page, source);
  return free->start;
}

}  // namespace

long map_view(uint64_t length, int memfd) {
  if (length > room_for_view()) return -ENOMEM;
  const long view = map_in_own_area(length, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE, memfd, 0);
  if (failed(view)) return view;
  marked(SYS_madvise, view, length, MADV_DONTDUMP);
  marked(SYS_munlock, view, length);  // after mlockall(MCL_FUTURE), it would count against `ulimit -l`
  return view;
}

uintptr_t view_of_word(uintptr_t word) {
  const std::optional<Piece> piece = first_piece(word, 1);
  if (!piece || piece->read_only) return 0;
  if (piece->view != 0) return piece->view + (word - piece->start);
  const uint64_t page = page_at(*piece, word);
  const uint64_t offset = word % kPageSize;
  uintptr_t start = find_page_view(piece->segment, page);
  if (start == 0 && !has_own_filter()) start = add_page_view(piece->segment, page, word - offset);
  return start == 0 ? 0 : start + offset;
}

void unmap_unused_views() {
  if (unused_view().empty()) return;
  const SignalsBlocked blocked;
  const ProcessLock::Held held(changing);
  for (;;) {
    forget_listing();
    const std::span<const std::byte> view = unused_view();
    if (view.empty()) return;
    for (PageView& entry : page_views) {
      if (entry.start == reinterpret_cast<uintptr_t>(view.data())) entry.start = 0;
    }
    if (marked(SYS_munmap, view.data(), view.size()) != 0) return;
  }
}

}  // namespace keyspan::shim
