/* Rank 0 records gathers into a ring, and every other rank analyses each of them. A reader has a semaphore
 * that counts its unread gathers, and a slot has one that counts the readers who have finished with it. */
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_OPERATIONS = 250 };

static void tell_readers(int unread) {
  struct sembuf operations[MOST_OPERATIONS];
  for (int rank = 1; rank < job.ranks;) {
    int count = 0;
    while (count < MOST_OPERATIONS && rank < job.ranks) operations[count++] = (struct sembuf){rank++, 1, 0};
    job_must(semop(unread, operations, count), "semop");
  }
}

void rank_main(void) {
  job_need_ranks(2);
  const int64_t usual_samples = job_draw(8000, 30000), samples = job_sized(usual_samples, 100) | 1;
  const int slots = job_draw(8, 24), passes = job_draw(100, 200);
  const int64_t gathers = job_lengthened(1000000000 / (usual_samples * passes), 2L * slots);
  struct {
    int64_t recorded;
    float samples[];
  }* ring = ipc_memory(sizeof *ring + slots * samples * sizeof(float));
  const int unread = ipc_semaphores(job.ranks), finished = ipc_semaphores(slots);
  float* own = job_allocate(samples * sizeof *own);

  job_begin();
  for (int64_t gather = 0; gather < gathers; gather++) {
    float* slot = ring->samples + gather % slots * samples;
    if (job.rank == 0) {
      trace_fill(own, samples, gather);
      trace_filter(own, samples, passes / 2);
      job_credit((job.ranks - 1) * trace_checksum(own, samples, gather));
      if (gather >= slots) ipc_change(finished, gather % slots, 1 - job.ranks);
      memcpy(slot, own, samples * sizeof *own);
      __atomic_store_n(&ring->recorded, gather + 1, __ATOMIC_RELEASE);
      tell_readers(unread);
    } else {
      ipc_change(unread, job.rank, -1);
      if (__atomic_load_n(&ring->recorded, __ATOMIC_ACQUIRE) <= gather)
        job_fail("wrong answer: a stale count");
      memcpy(own, slot, samples * sizeof *own);
      ipc_change(finished, gather % slots, 1);
      job_debit(trace_checksum(own, samples, gather));
      trace_filter(own, samples, passes);
    }
  }
  job_end(gathers);

  floor_broadcast((double)gathers * samples * sizeof(float));
  floor_trips(2.0 * gathers); /* A reader's two calls. The gather can be there already. */
  free(own);
}
