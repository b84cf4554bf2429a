/* Wave propagation on shared grids. Each rank reads its halos straight from its neighbours' slabs, and the
 * variant says how the ranks keep in step. */
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "wave.h"

enum idiom { MASTER, GATES, ZERO, TURNSTILE, NEIGHBOURS, IDIOMS };
static const char* const VARIANTS[] = {"2d-master",     "2d-gates",      "2d-zero",  "2d-turnstile",
                                       "2d-neighbours", "3d-master",     "3d-gates", "3d-zero",
                                       "3d-turnstile",  "3d-neighbours", NULL};

/* Rank 0 counts the others in, and wakes each by a semaphore of its own. */
static void meet_at_gates(int set) {
  if (job.rank != 0) {
    ipc_change(set, 0, 1);
    ipc_change(set, job.rank, -1);
    return;
  }
  for (int rank = 1; rank < job.ranks; rank++) ipc_change(set, 0, -1);
  for (int rank = 1; rank < job.ranks; rank++) ipc_change(set, rank, 1);
}

/* Each takes one and waits for zero. Three semaphores take turns, so that rank 0 can refill an idle one. */
static void meet_at_zero(int set, int64_t step) {
  if (job.rank == 0) ipc_change(set, (step + 1) % 3, job.ranks);
  ipc_change(set, step % 3, -1);
  ipc_change(set, step % 3, 0);
}

/* A count in shared memory under a lock. The last to arrive opens this step's turnstile. */
static void meet_at_turnstile(int set, int* arrived, int64_t step) {
  const int turnstile = 1 + step % 2;
  ipc_lock(set, 0);
  if (++*arrived == job.ranks) {
    *arrived = 0;
    ipc_change(set, turnstile, job.ranks);
  }
  ipc_unlock(set, 0);
  ipc_change(set, turnstile, -1);
}

/* Each rank has a semaphore for each of its two neighbours. */
static void meet_neighbours(int set) {
  const int above = (job.rank + job.ranks - 1) % job.ranks, below = (job.rank + 1) % job.ranks;
  struct sembuf tell[] = {{2 * above + 1, 1, 0}, {2 * below, 1, 0}};
  struct sembuf hear[] = {{2 * job.rank, -1, 0}, {2 * job.rank + 1, -1, 0}};
  job_must(semop(set, tell, 2), "semop");
  job_must(semop(set, hear, 2), "semop");
}

void rank_main(void) {
  const int variant = job_variant(VARIANTS);
  const enum idiom idiom = variant % IDIOMS;
  const struct wave wave = wave_draw(2 + variant / IDIOMS);
  const int64_t points = wave.nz * wave.layer;
  struct {
    int arrived;
    float grids[];
  }* shared = ipc_memory(sizeof *shared + 3 * points * sizeof(float));
  float *before = shared->grids, *now = before + points, *velocity = now + points;
  const int set = ipc_semaphores(2 * job.ranks + 1);
  if (job.rank == 0 && idiom == ZERO) ipc_change(set, 0, job.ranks);
  if (job.rank == 0 && idiom == TURNSTILE) ipc_change(set, 0, 1);
  for (int64_t z = wave.first, at = z * wave.layer; z < wave.last; z++, at += wave.layer) {
    wave_start(&wave, z, before + at, now + at, velocity + at);
  }

  job_begin();
  for (int64_t step = 0; step < wave.steps; step++) {
    for (int64_t z = wave.first; z < wave.last; z++) {
      const float* around[2 * HALO + 1];
      for (int i = 0; i <= 2 * HALO; i++) around[i] = now + (z + i - HALO + wave.nz) % wave.nz * wave.layer;
      wave_advance(&wave, before + z * wave.layer, around, velocity + z * wave.layer);
    }
    if (idiom == MASTER) ipc_barrier(set, step);
    if (idiom == GATES) meet_at_gates(set);
    if (idiom == ZERO) meet_at_zero(set, step);
    if (idiom == TURNSTILE) meet_at_turnstile(set, &shared->arrived, step);
    if (idiom == NEIGHBOURS) meet_neighbours(set);
    float* next = before;
    before = now;
    now = next;
  }
  job_end(wave.steps);

  for (int64_t z = wave.first; z < wave.last; z++) wave_check(&wave, z, now + z * wave.layer);
  /* One trip to meet and one for the halos. A turnstile's count must also visit every other node. */
  wave_floor(&wave, idiom == TURNSTILE ? 1 + job.nodes : 2);
}
