/* Locks and barriers. Most run back to back, so that one clock can time a hand-over between machines. */
#include <math.h>
#include <stdio.h>
#include <string.h>
#include <sys/sem.h>
#include <unistd.h>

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

/* Once placement has settled, the last rank arrives when all the others are waiting. Reports when it did and
 * when each node's last rank passed, by their own clocks. */
static void play_late(bool (*round)(void), int first_value) {
  enum { LATE_ROUNDS = 31, SETTLING_MS = 2000 };
  volatile int64_t* first_late = ipc_memory(sizeof *first_late);
  double(*times)[LATE_ROUNDS] =
      ipc_memory((job.ranks + 1) * sizeof *times); /* The last row has the arrivals. */
  set = ipc_semaphores(3);
  if (job.rank == 0 && first_value > 0) ipc_change(set, 0, first_value);
  job_begin();
  const double began = job_now(), settled = began + job_lengthened(SETTLING_MS, 1) / 1e3;
  while (*first_late == 0 || rounds < *first_late) {
    if (job.rank == 0 && *first_late == 0 && job_now() > settled) *first_late = rounds + 1;
    round();
  }
  const double period = (job_now() - began) / rounds;
  const bool is_late = job.rank == job.ranks - 1;
  double arrived[LATE_ROUNDS], passed[LATE_ROUNDS];
  for (int i = 0; i < LATE_ROUNDS; i++) {
    usleep(1e6 * period * (is_late ? 3 : 1));
    arrived[i] = job_now();
    round();
    passed[i] = job_now();
  }
  usleep(1e6 * period);
  memcpy(times[job.rank], passed, sizeof passed);
  if (is_late) memcpy(times[job.ranks], arrived, sizeof arrived);
  job_end(1);

  if (job.rank != 0) return;
  job_figure("late_node", job_node_of(job.ranks - 1));
  for (int i = 0; i < LATE_ROUNDS; i++) {
    for (int node = 0; node < job.nodes; node++) {
      double last = 0;
      for (int rank = 0; rank < job.ranks; rank++)
        last = job_node_of(rank) == node ? fmax(last, times[rank][i]) : last;
      char name[32];
      snprintf(name, sizeof name, "passed %d %d", i, node);
      job_figure(name, last - times[job.ranks][i]);
    }
  }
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
void row_barrier_zero(void) { play(pass_zero, true, job.ranks, 1); }
void row_barrier_neighbours(void) { play(pass_neighbours, true, 0, 1); }

void row_last_arrival(void) { play_late(pass_barrier, 0); }
void row_last_arrival_zero(void) { play_late(pass_zero, job.ranks); }

/* These two are serial, so their time is given for each rank. */
void row_barrier_gates(void) { play(pass_gates, true, 0, job.ranks); }

void row_barrier_turnstile(void) {
  record = ipc_memory(sizeof *record);
  play(pass_turnstile, true, 1, job.ranks);
}
