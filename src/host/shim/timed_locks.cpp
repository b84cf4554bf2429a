// A wake-up from another node takes time, so a wait can time out although the lock was freed before its
// deadline. libc does not look at the lock again then, so these do.

#include <pthread.h>
#include <semaphore.h>

#include "shim/kernel.h"
#include "shim/next.h"
#include "shim/segment_door.h"

namespace keyspan::shim {
namespace {

KS_NEXT(sem_timedwait, int(sem_t*, const timespec*))
KS_NEXT(sem_clockwait, int(sem_t*, clockid_t, const timespec*))
KS_NEXT(sem_trywait, int(sem_t*))
KS_NEXT(pthread_mutex_timedlock, int(pthread_mutex_t*, const timespec*))
KS_NEXT(pthread_mutex_clocklock, int(pthread_mutex_t*, clockid_t, const timespec*))
KS_NEXT(pthread_mutex_trylock, int(pthread_mutex_t*))

bool is_shared(const void* lock) { return touches_segment(reinterpret_cast<uintptr_t>(lock), 1); }

int reviewed(sem_t* semaphore, int result) {
  if (result == 0 || errno != ETIMEDOUT || !is_shared(semaphore)) return result;
  return next_sem_trywait.get()(semaphore) == 0 ? 0 : to_libc(-ETIMEDOUT);
}

int reviewed(pthread_mutex_t* mutex, int error) {
  return error == ETIMEDOUT && is_shared(mutex) && next_pthread_mutex_trylock.get()(mutex) == 0 ? 0 : error;
}

}  // namespace

KS_REPLACE(int, sem_timedwait, sem_t* semaphore, const timespec* deadline) {
  return reviewed(semaphore, next_sem_timedwait.get()(semaphore, deadline));
}

KS_REPLACE(int, pthread_mutex_timedlock, pthread_mutex_t* mutex, const timespec* deadline) {
  return reviewed(mutex, next_pthread_mutex_timedlock.get()(mutex, deadline));
}

// Programs look for these two, which an old libc lacks, and must not find the shim's.

KS_REPLACE_FOR_LIBC(int, sem_clockwait, "2.34", sem_t* semaphore, clockid_t clock, const timespec* deadline) {
  return reviewed(semaphore, next_sem_clockwait.get()(semaphore, clock, deadline));
}

KS_REPLACE_FOR_LIBC(int, pthread_mutex_clocklock, "2.34", pthread_mutex_t* mutex, clockid_t clock,
                    const timespec* deadline) {
  return reviewed(mutex, next_pthread_mutex_clocklock.get()(mutex, clock, deadline));
}

}  // namespace keyspan::shim
