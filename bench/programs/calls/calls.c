/* Times System V calls one kind at a time, so that they can be compared with a raw round trip. */
#include <errno.h>
#include <stdlib.h>

#include "ipc.h"
#include "job.h"
#include "rows.h"

static const struct {
  const char* name;
  void (*run)(void);
} ROWS[] = {
    {"master", row_master},
    {"full-queue", row_full_queue},
    {"request", row_request},
    {"lock", row_lock},
    {"lock-write", row_lock_write},
    {"lock-section", row_lock_section},
    {"contended-section", row_contended_section},
    {"contended-lock", row_contended_lock},
    {"contended-plain-lock", row_contended_plain_lock},
    {"barrier", row_barrier},
    {"barrier-zero", row_barrier_zero},
    {"barrier-neighbours", row_barrier_neighbours},
    {"barrier-gates", row_barrier_gates},
    {"barrier-turnstile", row_barrier_turnstile},
    {"create", row_create},
    {"create-private", row_create_private},
    {"set-up", row_set_up},
    {"open", row_open},
};
enum { ROW_COUNT = sizeof ROWS / sizeof *ROWS, SETTLING_MS = 2000, TIMED_MS = 1500, OPENING_MS = 300 };
enum { MOST_STEPS = 1 << 20 };

static double times[MOST_STEPS];

/* Fills `times`, and returns how many there are. */
static int64_t repeat(void (*step)(void), int64_t milliseconds, int64_t most) {
  int64_t count = 0;
  for (double last = job_now(), end = last + milliseconds / 1e3; last < end && count < most;) {
    step();
    const double now = job_now();
    times[count++] = now - last;
    last = now;
  }
  return count;
}

static void report(int64_t count, int parts) {
  job_figure("p50", job_quantile(times, count, 0.5) / parts);
  job_figure("p99", job_quantile(times, count, 0.99) / parts);
}

void time_steady(void (*step)(void), int parts) {
  int64_t count = repeat(step, job_lengthened(OPENING_MS, 1), MOST_STEPS);
  job_figure("at_first", job_quantile(times, count, 0.5) / parts);
  count = repeat(step, job_lengthened(SETTLING_MS - OPENING_MS, 1), MOST_STEPS);
  job_figure("stall", job_quantile(times, count, 1) - job_quantile(times, count, 0.5));
  report(repeat(step, job_lengthened(TIMED_MS, 1), MOST_STEPS), parts);
  ipc_renew(); /* The driver then sees where the keys' shards have gone. */
}

void time_counted(void (*step)(void), int64_t count) { report(repeat(step, INT32_MAX, count), 1); }

bool goes_on(long result, const char* what) {
  if (result < 0 && (errno == EIDRM || errno == EINVAL) && job.rank != 0) return false;
  job_must(result, what);
  return true;
}

bool leads_node(void) {
  for (int rank = 0; rank < job.rank; rank++) {
    if (job_node_of(rank) == job.node) return false;
  }
  return true;
}

void rank_main(void) {
  job_need_ranks(2);
  const char* names[ROW_COUNT + 1] = {0};
  for (int i = 0; i < ROW_COUNT; i++) names[i] = ROWS[i].name;
  ROWS[job_variant(names)].run();
}
