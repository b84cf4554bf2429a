#include "shim/robust_wait.h"

#include <linux/futex.h>

#include <atomic>
#include <ctime>

#include "shim/kernel.h"
#include "shim/own_memory.h"
#include "shim/process.h"
#include "shim/segment_door.h"

namespace keyspan::shim {
namespace {

constexpr timespec kLookInterval{0, 20'000'000};

// libc names the mutex that it is about to take in the thread's robust list.
bool is_taking(uintptr_t word) {
  uintptr_t address = 0;
  size_t size = 0;
  robust_list_head head{};
  return raw(SYS_get_robust_list, 0, &address, &size) == 0 &&
         OwnMemory().read(address, &head, sizeof(head)) &&
         reinterpret_cast<uintptr_t>(head.list_op_pending) + head.futex_offset == word;
}

}  // namespace

std::optional<long> wait_for_robust_mutex(const programs::SystemCall& call) {
  const auto& [word, operation, value, timeout, unused, bits] = call.arguments;
  if (!touches_segment(word, sizeof(uint32_t)) || !is_taking(word)) return std::nullopt;
  auto expected = static_cast<uint32_t>(value);
  if (send_signal(expected & FUTEX_TID_MASK, 0) == -ESRCH) {
    std::atomic_ref(*reinterpret_cast<uint32_t*>(word))
        .compare_exchange_strong(expected, FUTEX_WAITERS | FUTEX_OWNER_DIED);
    return 0;
  }
  if (timeout != 0) return std::nullopt;
  raw(SYS_futex, word, FUTEX_WAIT, expected, &kLookInterval);
  return 0;  // libc looks at the word, and waits again
}

}  // namespace keyspan::shim
