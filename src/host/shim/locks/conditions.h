#pragma once

// Reads glibc's condition variables, as they have been since 2.25. Waiters take numbered places, and a signal
// goes to any waiter of the group of places that is being served. Older ones look again after a time-out.

#include <pthread.h>

#include <cstdint>

namespace keyspan::shim {

using TimedWait = int(pthread_cond_t*, pthread_mutex_t*, const timespec*);

// The place that the next waiter gets. The caller holds the condition's mutex.
uint64_t next_place(const pthread_cond_t* condition);

// Whether the waiter at that place, which has timed out, may have left a signal that was its own. It errs
// only towards a spurious wake-up, beside a signal that is still being delivered. False for an unknown libc.
bool is_signalled(const pthread_cond_t* condition, uint64_t place, TimedWait* libc_wait);

}  // namespace keyspan::shim
