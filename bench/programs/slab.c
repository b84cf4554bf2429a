/* Rank 1 keeps rewriting 16 MB that no other rank attaches.
 *   own-calls:    it makes one semop after each sweep.
 *   no-calls:     nobody makes a call.
 *   others-calls: it makes none, while rank 0 makes one every millisecond. */
#include <sys/sem.h>
#include <unistd.h>

#include "ipc.h"
#include "job.h"

enum variant { OWN_CALLS, NO_CALLS, OTHERS_CALLS };
enum { TICK, DONE, WARM_UP = 20 };

static void sweep(double* slab, int64_t count, int64_t times, enum variant variant, int set) {
  for (int64_t time = 0; time < times; time++) {
    for (int64_t i = 0; i < count; i++) slab[i] += 1;
    __asm__ volatile("" ::: "memory"); /* Or the compiler joins the sweeps. */
    if (variant == OWN_CALLS) ipc_change(set, TICK, time % 2 ? -1 : 1);
  }
}

void rank_main(void) {
  job_need_ranks(2);
  const enum variant variant = job_variant((const char*[]){"own-calls", "no-calls", "others-calls", NULL});
  const int64_t count = job_sized(2 << 20, 1000), sweeps = job_lengthened(2000, 4);
  const int segment = ipc_segment(count * sizeof(double)), set = ipc_semaphores(2);
  double* slab = job.rank == 1 ? ipc_attach(segment) : NULL;
  if (slab) sweep(slab, count, WARM_UP, variant, set);

  job_begin();
  if (slab) {
    sweep(slab, count, sweeps, variant, set);
    ipc_change(set, DONE, 1);
  }
  for (int calls = 0; variant == OTHERS_CALLS && job.rank == 0; calls++) {
    ipc_change(set, TICK, calls % 2 ? -1 : 1);
    usleep(1000);
    if (calls % 4 == 0 && job_must(semctl(set, DONE, GETVAL), "semctl")) break;
  }
  job_end(sweeps);

  for (int64_t i = 0; slab && i < count; i++) {
    if (slab[i] != WARM_UP + sweeps) job_fail("wrong answer: %g sweeps at %lld", slab[i], (long long)i);
  }
  if (variant == OWN_CALLS) floor_trips(sweeps);
}
