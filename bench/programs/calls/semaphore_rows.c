/* Locks and barriers. Both run back to back, so that one clock can time a hand-over between machines. */
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "rows.h"

static int set, lock_flags = SEM_UNDO;
static volatile int64_t* record;
static int64_t rounds;

static bool change(int index, int by, int flags) {
  return goes_on(semop(set, &(struct sembuf){index, by, flags}, 1), "semop");
}

static bool lock_and_unlock(void) {
  if (!change(0, -1, lock_flags)) return false;
  if (record && (*record)++ != rounds++) job_fail("wrong answer: a stale record");
  return change(0, 1, lock_flags);
}

/* Rank 0 counts the others in, and lets them out through two gates that take turns. */
static bool pass_barrier(void) {
  const int others = job.ranks - 1;
  return change(2, job.rank == 0 ? -others : 1, 0) && change(rounds++ % 2, job.rank == 0 ? others : -1, 0);
}

static bool (*round_of_rank)(void);
static void step(void) { round_of_rank(); }

/* A round of rank 0 has `parts` of what is timed. */
static void play(bool (*round)(void), bool takes_part, int first_value, int parts) {
  round_of_rank = round;
  set = ipc_semaphores(3);
  if (job.rank == 0 && first_value > 0) ipc_change(set, 0, first_value);
  job_begin();
  if (job.rank == 0) time_steady(step, parts);
  while (job.rank != 0 && takes_part && round()) continue;
  job_end(1);
}

void row_lock(void) { play(lock_and_unlock, false, 1, 1); }

void row_lock_write(void) {
  record = ipc_memory(sizeof *record);
  row_lock();
}

/* One rank of each node contends, and they are served in turn. */
void row_contended_lock(void) { play(lock_and_unlock, leads_node(), 1, job.nodes); }

void row_contended_plain_lock(void) {
  lock_flags = 0;
  row_contended_lock();
}

void row_barrier(void) { play(pass_barrier, true, 0, 1); }
