#include "shim/locks/segment_locks.h"

#include <linux/futex.h>
#include <pthread.h>

#include <atomic>

#include "shim/locks/local_locks.h"
#include "shim/memory/segment_door.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

KS_NEXT(pthread_mutex_init, int(pthread_mutex_t*, const pthread_mutexattr_t*))

constexpr char kRemedy[] = "Use a plain mutex, or a semaphore with SEM_UNDO.";
constexpr uint32_t kRobustAttribute = 0x40000000;  // glibc's

constinit std::atomic<bool> makes_robust_mutexes = false;
constinit std::atomic<bool> may_make_robust_mutexes = false;
constinit std::atomic<bool> wants_segments = false;

void warn_of_both() {
  static constinit std::atomic<bool> warned = false;
  if (!may_make_robust_mutexes || !wants_segments || warned.exchange(true)) return;
  warn(
      "this program has a libc that Keyspan does not know. If it puts a robust mutex in shared memory, "
      "the owner's death may go unreported. ",
      kRemedy);
}

bool refuse_both() {
  warn("a program without the preloaded library cannot have both robust mutexes and shared memory. ",
       kRemedy);
  return false;
}

bool needs_owner(const pthread_mutexattr_t* attributes) {
  int robust = PTHREAD_MUTEX_STALLED;
  int protocol = PTHREAD_PRIO_NONE;
  pthread_mutexattr_getrobust(attributes, &robust);
  pthread_mutexattr_getprotocol(attributes, &protocol);
  return robust == PTHREAD_MUTEX_ROBUST || protocol == PTHREAD_PRIO_INHERIT;
}

}  // namespace

bool allows_robust_mutexes() {
  if (has_segments()) return refuse_both();
  makes_robust_mutexes = true;
  return true;
}

bool allows_robust_list(uintptr_t list) {
  robust_list_head head{};
  if (OwnMemory().read(list, &head, sizeof(head)) && head.futex_offset != kGlibcsRobustOffset)
    return allows_robust_mutexes();
  may_make_robust_mutexes = true;
  warn_of_both();
  return true;
}

bool allows_segments() {
  if (makes_robust_mutexes) return refuse_both();
  wants_segments = true;
  warn_of_both();
  return true;
}

long set_robust(uintptr_t attributes) {
  if (!allows_robust_mutexes()) return ENOTSUP;
  *reinterpret_cast<uint32_t*>(attributes) |= kRobustAttribute;
  return 0;
}

KS_EXPORT int pthread_mutex_init(pthread_mutex_t* mutex, const pthread_mutexattr_t* attributes) noexcept {
  if (attributes != nullptr && needs_owner(attributes) &&
      touches_segment(reinterpret_cast<uintptr_t>(mutex), sizeof(*mutex))) {
    warn(
        "a robust or priority-inheriting mutex in shared memory is refused: it cannot work across machines. ",
        kRemedy);
    return ENOTSUP;
  }
  if (!allows_lock_at(mutex)) return ENOTSUP;
  return next_pthread_mutex_init.get()(mutex, attributes);
}

}  // namespace keyspan::shim
