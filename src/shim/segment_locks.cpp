// Two kinds of mutex need the kernel to know their owner, who may be on another machine. A robust one would
// never report EOWNERDEAD, and a priority-inheriting one would never be handed over.

#include <pthread.h>

#include "shim/agent.h"
#include "shim/kernel.h"
#include "shim/next.h"
#include "shim/segment_door.h"

namespace keyspan::shim {
namespace {

KS_NEXT(pthread_mutex_init, int(pthread_mutex_t*, const pthread_mutexattr_t*))

bool needs_owner(const pthread_mutexattr_t* attributes) {
  int robust = PTHREAD_MUTEX_STALLED;
  int protocol = PTHREAD_PRIO_NONE;
  pthread_mutexattr_getrobust(attributes, &robust);
  pthread_mutexattr_getprotocol(attributes, &protocol);
  return robust == PTHREAD_MUTEX_ROBUST || protocol == PTHREAD_PRIO_INHERIT;
}

}  // namespace

KS_EXPORT int pthread_mutex_init(pthread_mutex_t* mutex, const pthread_mutexattr_t* attributes) noexcept {
  if (attributes != nullptr && needs_owner(attributes) &&
      touches_segment(reinterpret_cast<uintptr_t>(mutex), sizeof(*mutex))) {
    warn(
        "a robust or priority-inheriting mutex in shared memory is refused: it cannot work across machines. ",
        "Use a plain mutex, or a semaphore with SEM_UNDO.");
    return ENOTSUP;
  }
  return next_pthread_mutex_init.get()(mutex, attributes);
}

}  // namespace keyspan::shim
