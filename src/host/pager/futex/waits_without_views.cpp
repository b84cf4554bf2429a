#include "pager/futex/waits_without_views.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <utility>

namespace keyspan::pager {

void warn_of_wait_without_view(Spaces& spaces, Space& space, const SleepingThread& thread) {
  constexpr size_t kRsi = 6;
  const int operation = static_cast<int>(thread.general[kRsi]) & FUTEX_CMD_MASK;
  const bool waits = thread.call == SYS_futex && (operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET);
  if (!waits || std::exchange(space.was_warned_of_waits, true)) return;
  spaces.complain(
      space.id(),
      "a futex wait has no read-only view of its segment, so it counts as a write, and a crash of "
      "this node just after it can lose that page; the usual cause is `ulimit -v`, or a segment of "
      "over 64 GB, with a seccomp filter or many awaited pages");
}

}  // namespace keyspan::pager
