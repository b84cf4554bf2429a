// x86's rules for the order of memory accesses, with no System V call to help.
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

#include "harness/ipc.h"

static void spin_barrier(atomic_int* arrivals) {
  static int passed;
  atomic_fetch_add(arrivals, 1);
  for (passed++; atomic_load(arrivals) < passed * kParties;) sched_yield();
}

CASE(ordering, a_fenced_store_comes_before_a_load) {
  char* memory = attach(new_segment(4 * PAGE), 0);
  volatile int *flags[] = {(int*)memory, (int*)(memory + PAGE)}, *seen = (int*)(memory + 2 * PAGE);
  for (int round = 1; round <= 100; round++) {
    spin_barrier((atomic_int*)(memory + 3 * PAGE));
    if (me < 2) {
      *flags[me] = round;
      atomic_thread_fence(memory_order_seq_cst);
      seen[me] = *flags[1 - me];
    }
    spin_barrier((atomic_int*)(memory + 3 * PAGE));
    CHECK(seen[0] == round || seen[1] == round);
  }
}

CASE(ordering, stores_are_seen_in_order) {
  enum { kLast = 1000 };
  char* memory = attach(new_segment(2 * PAGE), 0);
  volatile int *data = (int*)memory, *flag = (int*)(memory + PAGE);
  for (int next = 1; me == 0 && next <= kLast; next++, usleep(50)) {
    *data = next;
    *flag = next;
  }
  for (int last = 0; last < kLast; sched_yield()) {
    int now = *flag;
    CHECK(*data >= now && now >= last);
    last = now;
  }
}

// The parties meet through pipes.
CASE(ordering, strided_writes_are_published_by_a_pipe) {
  enum { kPages = 600 };
  char* memory = attach(new_segment(kPages * PAGE), 0);
  for (int round = 1; round <= 15; round++) {
    int stride = 1 + round % 5;
    ON(round % kParties) {
      for (int page = 0; page < kPages; page += stride) store(memory + page * PAGE, round);
    }
    for (int page = 0; page < kPages; page += stride) EQ(load(memory + page * PAGE), round);
  }
}

CASE(ordering, a_reader_writer_lock) {
  enum { kRounds = 50 };
  char* memory = attach(new_segment(2 * PAGE), 0);
  pthread_rwlock_t* lock = (pthread_rwlock_t*)memory;
  volatile int* pair = (int*)(memory + PAGE);
  pthread_rwlockattr_t attributes;
  EQ(pthread_rwlockattr_init(&attributes)
         ?: pthread_rwlockattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED),
     0);
  EQ(AT(0, pthread_rwlock_init(lock, &attributes)), 0);
  for (int round = 0; round < kRounds; round++) {
    EQ(pthread_rwlock_wrlock(lock), 0);
    pair[0]++;
    usleep(50);
    pair[1]++;
    EQ(pthread_rwlock_unlock(lock) ?: pthread_rwlock_rdlock(lock), 0);
    EQ(pair[0], pair[1]);
    EQ(pthread_rwlock_unlock(lock), 0);
  }
  meet();
  EQ(pair[0], kRounds * kParties);
}
