#include "shim/memory/drivers.h"

#include <atomic>

#include "shim/memory/segment_door.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptor_list.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constinit std::atomic<bool> has_had_private = false;

bool needs_review() { return has_had_private && !may_have_own_filter(); }

template <class Test>
bool any_piece(Test test) {
  std::optional<Piece> piece = first_piece(0, UINT64_MAX);
  while (piece && !test(*piece)) piece = first_piece(piece->end, UINT64_MAX - piece->end);
  return piece.has_value();
}

bool has_counterpart(const Piece& piece) {
  return any_piece([&](const Piece& other) {
    return other.segment == piece.segment && other.read_only != piece.read_only;
  });
}

bool has_both_attachments() {
  return any_piece([](const Piece& piece) { return piece.read_only && has_counterpart(piece); });
}

// It pins nothing, and a child inherits ours if it is forked during another thread's first attach.
bool is_userfault_device(const struct statx& file) {
  struct statx known{};
  return marked(SYS_statx, AT_FDCWD, "/dev/userfaultfd", AT_STATX_DONT_SYNC, STATX_TYPE, &known) == 0 &&
         known.stx_rdev_major == file.stx_rdev_major && known.stx_rdev_minor == file.stx_rdev_minor;
}

bool is_drivers(long folder, const char* name) {
  struct statx file{};
  return marked(SYS_statx, folder, name, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &file) == 0 &&
         may_pin_pages(file) && !is_userfault_device(file);
}

bool has_driver() {
  const SignalsBlocked blocked;
  return any_descriptor(is_drivers).value_or(false);
}

[[noreturn]] void refuse_driver() {
  die("refused: a privileged process cannot have a device open while it has one segment attached both "
      "writable and with SHM_RDONLY, since the driver could make it miss its own stores. ",
      "Use one attachment, or run as an ordinary user.");
}

}  // namespace

void review_attachment(uintptr_t start, bool is_private) {
  if (is_private) has_had_private = true;
  const std::optional<Piece> piece = needs_review() ? first_piece(start, 1) : std::nullopt;
  if (piece && has_counterpart(*piece) && has_driver()) refuse_driver();
}

void review_device(int descriptor) {
  if (needs_review() && is_drivers(descriptor, "") && has_both_attachments()) refuse_driver();
}

void review_devices() {
  if (needs_review() && has_both_attachments() && has_driver()) refuse_driver();
}

}  // namespace keyspan::shim
