// A wake-up from another node takes time, so a wait can time out although the lock was freed, or the
// condition signalled, before its deadline. libc does not look again then, so these do.

#include <pthread.h>
#include <semaphore.h>

#include "shim/locks/conditions.h"
#include "shim/memory/segment_door.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

KS_NEXT(sem_timedwait, int(sem_t*, const timespec*))
KS_NEXT(sem_clockwait, int(sem_t*, clockid_t, const timespec*))
KS_NEXT(sem_trywait, int(sem_t*))
KS_NEXT(pthread_mutex_timedlock, int(pthread_mutex_t*, const timespec*))
KS_NEXT(pthread_mutex_clocklock, int(pthread_mutex_t*, clockid_t, const timespec*))
KS_NEXT(pthread_mutex_trylock, int(pthread_mutex_t*))
KS_NEXT(pthread_rwlock_timedrdlock, int(pthread_rwlock_t*, const timespec*))
KS_NEXT(pthread_rwlock_clockrdlock, int(pthread_rwlock_t*, clockid_t, const timespec*))
KS_NEXT(pthread_rwlock_tryrdlock, int(pthread_rwlock_t*))
KS_NEXT(pthread_rwlock_timedwrlock, int(pthread_rwlock_t*, const timespec*))
KS_NEXT(pthread_rwlock_clockwrlock, int(pthread_rwlock_t*, clockid_t, const timespec*))
KS_NEXT(pthread_rwlock_trywrlock, int(pthread_rwlock_t*))
KS_NEXT(pthread_cond_timedwait, TimedWait)
KS_NEXT(pthread_cond_clockwait, int(pthread_cond_t*, pthread_mutex_t*, clockid_t, const timespec*))

// A try on a page that was lost during the wait would give SIGBUS.
template <class Lock>
bool deserves_try(const Lock* lock) {
  const auto address = reinterpret_cast<uintptr_t>(lock);
  return touches_segment(address, 1) && OwnMemory().is_readable(address, sizeof(Lock));
}

int reviewed(sem_t* semaphore, int result) {
  if (result == 0 || errno != ETIMEDOUT || !deserves_try(semaphore)) return result;
  return next_sem_trywait.get()(semaphore) == 0 ? 0 : to_libc(-ETIMEDOUT);
}

template <class Lock>
int reviewed(Lock* lock, int error, Next<int(Lock*)>& try_lock) {
  return error == ETIMEDOUT && deserves_try(lock) && try_lock.get()(lock) == 0 ? 0 : error;
}

template <class Wait>
int reviewed_wait(const pthread_cond_t* condition, Wait wait) {
  if (!touches_segment(reinterpret_cast<uintptr_t>(condition), 1)) return wait();
  const uint64_t place = next_place(condition);
  const int error = wait();
  const bool was_missed = error == ETIMEDOUT && deserves_try(condition) &&
                          is_signalled(condition, place, next_pthread_cond_timedwait.get());
  return was_missed ? 0 : error;
}

}  // namespace

// Programs look for these functions, which an old libc lacks or keeps in libpthread, and must not find the
// shim's. Each has the version in which it came, and that in which it moved into libc.
#define KS_REPLACE_SINCE(name, version, ...)                  \
  asm(".symver keyspan_" #name ", " #name "@GLIBC_" version); \
  KS_REPLACE_FOR_LIBC(int, name, "2.34", __VA_ARGS__)

#define KS_TIMED_LOCK(Pointer, timed, clocked, tried)                                          \
  KS_REPLACE_SINCE(timed, "2.2.5", Pointer lock, const timespec* deadline) {                   \
    return reviewed(lock, next_##timed.get()(lock, deadline), next_##tried);                   \
  }                                                                                            \
  KS_REPLACE_SINCE(clocked, "2.30", Pointer lock, clockid_t clock, const timespec* deadline) { \
    return reviewed(lock, next_##clocked.get()(lock, clock, deadline), next_##tried);          \
  }

KS_REPLACE_SINCE(sem_timedwait, "2.2.5", sem_t* semaphore, const timespec* deadline) {
  return reviewed(semaphore, next_sem_timedwait.get()(semaphore, deadline));
}

KS_REPLACE_SINCE(sem_clockwait, "2.30", sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return reviewed(semaphore, next_sem_clockwait.get()(semaphore, clock, deadline));
}

KS_TIMED_LOCK(pthread_mutex_t*, pthread_mutex_timedlock, pthread_mutex_clocklock, pthread_mutex_trylock)
KS_TIMED_LOCK(pthread_rwlock_t*, pthread_rwlock_timedrdlock, pthread_rwlock_clockrdlock,
              pthread_rwlock_tryrdlock)
KS_TIMED_LOCK(pthread_rwlock_t*, pthread_rwlock_timedwrlock, pthread_rwlock_clockwrlock,
              pthread_rwlock_trywrlock)

KS_REPLACE_FOR_LIBC(int, pthread_cond_timedwait, "2.3.2", pthread_cond_t* condition, pthread_mutex_t* mutex,
                    const timespec* deadline) {
  return reviewed_wait(condition,
                       [&] { return next_pthread_cond_timedwait.get()(condition, mutex, deadline); });
}

KS_REPLACE_SINCE(pthread_cond_clockwait, "2.30", pthread_cond_t* condition, pthread_mutex_t* mutex,
                 clockid_t clock, const timespec* deadline) {
  return reviewed_wait(condition,
                       [&] { return next_pthread_cond_clockwait.get()(condition, mutex, clock, deadline); });
}

}  // namespace keyspan::shim
