#include "shim/move/attachments.h"

#include <algorithm>

#include "abi/attach_steps.h"
#include "shim/memory/segment_link.h"

namespace keyspan::shim {
namespace {

// A view keeps its address too, since a handler may have interrupted a wait on it.
struct LinkWithView : PagerLink {
  long map_view(uint64_t length, int memfd) const {
    if (view == 0) return -ENOMEM;
    const long made =
        raw(SYS_mmap, view, length, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE | MAP_FIXED_NOREPLACE, memfd, 0);
    if (!failed(made)) marked(SYS_madvise, made, length, MADV_DONTDUMP);
    return made;
  }

  uint64_t view = 0;
};

}  // namespace

const char* Attachments::save() {
  was_guarded_ = is_guarded();
  ring(pager::Bell::Release);
  ring(pager::Bell::Recount);
  PagerLink link;
  for (uintptr_t next = 0; const std::optional<Piece> piece = first_piece(next, UINT64_MAX - next);) {
    const long id =
        link.can_connect() ? link.ask({.verb = pager::Verb::Name, .address = piece->start}) : -EMFILE;
    if (id < 0) return id == -EINVAL ? "it has split or trimmed an attachment" : "it cannot reach the agent";
    all_[count_++] = {*piece, static_cast<int>(id)};
    next = piece->end;
  }
  return nullptr;
}

uint32_t Attachments::count_read_only() const {
  return std::count_if(all_, all_ + count_, [](const Attachment& each) { return each.piece.read_only != 0; });
}

const char* Attachments::restore() const {
  LinkWithView link;
  if (was_guarded_ && link.guard() != 0) return "the agent is short of memory or descriptors";
  for (const auto& [piece, id] : std::span(all_, count_)) {
    link.view = piece.view;
    const pager::Attached made = pager::attach(link, id, piece.start, piece.read_only != 0 ? SHM_RDONLY : 0);
    if (made.address == -EACCES) return "it may no longer attach one of its segments";
    if (failed(made.address) || made.length != piece.end - piece.start)
      return "one of its segments cannot be attached";
  }
  forget_listing();
  return nullptr;
}

}  // namespace keyspan::shim
