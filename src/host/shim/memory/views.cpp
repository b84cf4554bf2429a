#include "shim/memory/views.h"

#include <sys/resource.h>

#include "shim/memory/segment_door.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/process_lock.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

// A view counts against `ulimit -v`, and may take only this part of it.
constexpr uint64_t kShareOfLimit = 256;

constinit ProcessLock unmapping;

}  // namespace

long map_view(uint64_t length, int memfd) {
  rlimit limit{};
  raw(SYS_prlimit64, 0, RLIMIT_AS, nullptr, &limit);
  if (length > limit.rlim_cur / kShareOfLimit) return -ENOMEM;
  const long view = map_in_own_area(length, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE, memfd, 0);
  if (failed(view)) return view;
  marked(SYS_madvise, view, length, MADV_DONTDUMP);
  marked(SYS_munlock, view, length);  // after mlockall(MCL_FUTURE), it would count against `ulimit -l`
  return view;
}

void unmap_unused_views() {
  if (unused_view().empty()) return;
  const SignalsBlocked blocked;
  const ProcessLock::Held held(unmapping);
  for (;;) {
    forget_listing();
    const std::span<const std::byte> view = unused_view();
    if (view.empty() || marked(SYS_munmap, view.data(), view.size()) != 0) return;
  }
}

}  // namespace keyspan::shim
