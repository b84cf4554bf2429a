/* Locks and barriers. Both run back to back, so that one clock can time a hand-over between machines. */
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "rows.h"

static int set, lock_flags = SEM_UNDO;
static volatile int64_t* record;
static int64_t rounds;

enum { SECTION_WORDS = 4096 / sizeof(int) * 16 };
static int* sums;

static bool change(int index, int by, int flags) {
  return goes_on(semop(set, &(struct sembuf){index, by, flags}, 1), "semop");
}

static bool lock_and_unlock(void) {
  if (!change(0, -1, lock_flags)) return false;
  if (record && (*record)++ != rounds++) job_fail("wrong answer: a stale record");
  return change(0, 1, lock_flags);
}

/* Adds to every word of 16 pages. */
static bool sum_under_lock(void) {
  if (!change(0, -1, SEM_UNDO)) return false;
  for (size_t i = 0; i < SECTION_WORDS; i++) sums[i]++;
  if (sums[0] != sums[SECTION_WORDS - 1] || sums[0] < ++rounds) job_fail("wrong answer: a stale sum");
  return change(0, 1, SEM_UNDO);
}

/* Rank 0 counts the others in, and lets them out through two gates that take turns. */
static bool pass_barrier(void) {
  const int others = job.ranks - 1;
  return change(2, job.rank == 0 ? -others : 1, 0) && change(rounds++ % 2, job.rank == 0 ? others : -1, 0);
}

/* Rank 0 counts the others in one by one, and wakes each by a semaphore of its own. */
static bool pass_gates(void) {
  if (job.rank != 0) return change(0, 1, 0) && change(job.rank, -1, 0);
  for (int rank = 1; rank < job.ranks; rank++) change(0, -1, 0);
  for (int rank = 1; rank < job.ranks; rank++) change(rank, 1, 0);
  return true;
}

/* Each takes one and waits for zero. Three semaphores take turns, so that rank 0 can refill an idle one. */
static bool pass_zero(void) {
  const int turn = rounds++ % 3;
  if (job.rank == 0) change((turn + 1) % 3, job.ranks, 0);
  return change(turn, -1, 0) && change(turn, 0, 0);
}

/* A count in shared memory under a lock. The last to arrive opens this round's turnstile. */
static bool pass_turnstile(void) {
  const int turnstile = 1 + rounds++ % 2;
  if (!change(0, -1, SEM_UNDO)) return false;
  if (++*record % job.ranks == 0 && !change(turnstile, job.ranks, 0)) return false;
  return change(0, 1, SEM_UNDO) && change(turnstile, -1, 0);
}

/* Each rank has a semaphore for each of its two neighbours. */
static bool pass_neighbours(void) {
  const int above = (job.rank + job.ranks - 1) % job.ranks, below = (job.rank + 1) % job.ranks;
  struct sembuf tell[] = {{2 * above + 1, 1, 0}, {2 * below, 1, 0}};
  struct sembuf hear[] = {{2 * job.rank, -1, 0}, {2 * job.rank + 1, -1, 0}};
  return goes_on(semop(set, tell, 2), "semop") && goes_on(semop(set, hear, 2), "semop");
}

static bool (*round_of_rank)(void);
static void step(void) { round_of_rank(); }

/* A round of rank 0 has `parts` of what is timed. */
static void play(bool (*round)(void), bool takes_part, int first_value, int parts) {
  round_of_rank = round;
  set = ipc_semaphores(2 * job.ranks);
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

void row_lock_section(void) {
  sums = ipc_memory(SECTION_WORDS * sizeof *sums);
  play(sum_under_lock, false, 1, 1);
}

/* The pages move with the lock. */
void row_contended_section(void) {
  sums = ipc_memory(SECTION_WORDS * sizeof *sums);
  play(sum_under_lock, leads_node(), 1, job.nodes);
}

void row_contended_plain_lock(void) {
  lock_flags = 0;
  row_contended_lock();
}

void row_barrier(void) { play(pass_barrier, true, 0, 1); }
void row_barrier_zero(void) { play(pass_zero, true, job.ranks, 1); }
void row_barrier_neighbours(void) { play(pass_neighbours, true, 0, 1); }

/* These two are serial, so their time is given for each rank. */
void row_barrier_gates(void) { play(pass_gates, true, 0, job.ranks); }

void row_barrier_turnstile(void) {
  record = ipc_memory(sizeof *record);
  play(pass_turnstile, true, 1, job.ranks);
}
