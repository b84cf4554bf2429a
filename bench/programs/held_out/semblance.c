/* Picks stacking velocities by semblance on supergathers. The ranks load a line into shared memory, and then
 * take runs of midpoints from an atomic counter. The picks are shared under a readers' and writer's lock. A
 * midpoint with a picked neighbour scans only a corridor around that neighbour's velocities. Fold varies. */
#include <math.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <sys/param.h>
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { SAMPLES = 1000, MOST_FOLD = 48, GATES = 12, GATE = 50, FIRST_GATE = 200 };
enum { VELOCITIES = 110, CORRIDOR = 12, NEIGHBOURHOOD = 12, RUN = 4 };
enum { READERS, WRITER };
static const float INTERVAL = .004f, LONGEST_OFFSET = 3000, SLOWEST = 1450, VELOCITY_STEP = 20;

static struct gather {
  int fold;
  uint64_t checksum;
  float samples[MOST_FOLD * SAMPLES];
}* gathers;
struct picks {
  int line; /* Counts from 1. */
  float velocity[GATES];
};
static struct {
  atomic_int next;
  struct picks at[];
}* field;
static int midpoints, line, lock;

static float true_velocity(int midpoint, int gate) {
  return 1900 + 95 * gate + 100 * sinf(midpoint / 60.f + line);
}
static float gate_centre(int gate) { return FIRST_GATE + GATE * (gate + .5f); }
static uint64_t name_of(int midpoint) { return (uint64_t)line * midpoints + midpoint; }

/* Offset over velocity, in samples. */
static float moveout(const struct gather* gather, int trace, float velocity) {
  return LONGEST_OFFSET * (trace + 1) / gather->fold / velocity / INTERVAL;
}

static uint64_t checksum_of(int midpoint) {
  return trace_checksum(gathers[midpoint].samples, (long)gathers[midpoint].fold * SAMPLES, name_of(midpoint));
}

static void load(int midpoint) {
  struct gather* gather = &gathers[midpoint];
  gather->fold = MOST_FOLD - job_hash(line, midpoint / 25) % 30;
  for (long trace = 0; trace < gather->fold; trace++) {
    float* samples = gather->samples + trace * SAMPLES;
    for (int t = 0; t < SAMPLES; t++) samples[t] = .05f * trace_noise(name_of(midpoint), trace * SAMPLES + t);
    for (int gate = 0; gate < GATES; gate++) {
      const float arrival = hypotf(gate_centre(gate), moveout(gather, trace, true_velocity(midpoint, gate)));
      for (int t = (int)arrival - 7; t <= (int)arrival + 8; t++) {
        const float square = .15f * (t - arrival) * (t - arrival);
        samples[t] += (1 - 2 * square) * expf(-square);
      }
    }
  }
  gather->checksum = checksum_of(midpoint);
}

static float semblance(int first, int last, int gate, float velocity) {
  float stack[GATE] = {0}, energy = 1e-9f, power = 0;
  for (const struct gather* gather = gathers + first; gather <= gathers + last; gather++) {
    const int unmuted = gather->fold * MIN(gate + 4, 10) / 10;
    for (long trace = 0; trace < unmuted; trace++) {
      const float x = moveout(gather, trace, velocity), *samples = gather->samples + trace * SAMPLES;
      for (int i = 0; i < GATE; i++) {
        const float vertical = FIRST_GATE + gate * GATE + i, time = sqrtf(vertical * vertical + x * x);
        const int t = (int)time;
        const float sample = samples[t] + (time - t) * (samples[t + 1] - samples[t]);
        stack[i] += sample;
        energy += sample * sample;
      }
    }
  }
  for (int i = 0; i < GATE; i++) power += stack[i] * stack[i];
  return power / energy;
}

static bool find_guide(int midpoint, struct picks* guide) {
  job_must(semop(lock, (struct sembuf[]){{WRITER, 0, 0}, {READERS, 1, SEM_UNDO}}, 2), "semop");
  bool found = false;
  for (int i = 2; i < 2 * NEIGHBOURHOOD && !found; i++) {
    const int other = midpoint + (i % 2 ? i / 2 : -i / 2);
    found = other >= 0 && other < midpoints && field->at[other].line == line;
    if (found) *guide = field->at[other];
  }
  job_must(semop(lock, &(struct sembuf){READERS, -1, SEM_UNDO}, 1), "semop");
  return found;
}

static void publish(int midpoint, const struct picks* picks) {
  job_credit(trace_checksum(picks->velocity, GATES, name_of(midpoint)));
  job_must(semop(lock, (struct sembuf[]){{WRITER, 0, 0}, {READERS, 0, 0}, {WRITER, 1, SEM_UNDO}}, 3),
           "semop");
  field->at[midpoint] = *picks;
  job_must(semop(lock, &(struct sembuf){WRITER, -1, SEM_UNDO}, 1), "semop");
}

static void analyse(int midpoint) {
  if (checksum_of(midpoint) != gathers[midpoint].checksum)
    job_fail("wrong answer: gather %d is damaged", midpoint);
  struct picks guide, picks = {line};
  const bool guided = find_guide(midpoint, &guide);
  for (int gate = 0; gate < GATES; gate++) {
    const float lowest = guided ? fmaxf(SLOWEST, guide.velocity[gate] - CORRIDOR * VELOCITY_STEP) : SLOWEST;
    float best = 0;
    for (int i = 0; i < (guided ? 2 * CORRIDOR + 1 : VELOCITIES); i++) {
      const float velocity = lowest + i * VELOCITY_STEP;
      const float value = semblance(MAX(0, midpoint - 1), MIN(midpoints - 1, midpoint + 1), gate, velocity);
      if (value <= best) continue;
      best = value;
      picks.velocity[gate] = velocity;
    }
  }
  publish(midpoint, &picks);
}

static void take_picks(void) {
  for (int midpoint = 0; midpoint < midpoints; midpoint++) {
    const float* velocity = field->at[midpoint].velocity;
    job_debit(trace_checksum(velocity, GATES, name_of(midpoint)));
    for (int gate = 0; gate < GATES; gate++) {
      if (!(fabsf(velocity[gate] - true_velocity(midpoint, gate)) < 3 * VELOCITY_STEP))
        job_fail("wrong answer at midpoint %d, gate %d", midpoint, gate);
    }
  }
  field->next = 0;
}

void rank_main(void) {
  midpoints = job_sized(job_draw(36, 44) * job.ranks, 20);
  const int lines = job_lengthened(3, 2);
  gathers = ipc_memory(midpoints * sizeof *gathers);
  field = ipc_memory(sizeof *field + midpoints * sizeof *field->at);
  lock = ipc_semaphores(2);
  const int barrier = ipc_semaphores(3);

  job_begin();
  for (line = 1; line <= lines; line++) {
    const int end = job_share(midpoints, job.ranks, job.rank + 1);
    for (int midpoint = job_share(midpoints, job.ranks, job.rank); midpoint < end; midpoint++) load(midpoint);
    ipc_barrier(barrier, 0);
    for (int first; (first = atomic_fetch_add(&field->next, RUN)) < midpoints;) {
      for (int midpoint = first; midpoint < MIN(first + RUN, midpoints); midpoint++) analyse(midpoint);
    }
    ipc_barrier(barrier, 1);
    if (job.rank == 0) take_picks();
  }
  job_end((int64_t)lines * midpoints);

  /* A run reads its own gathers, of average fold, and one more at each end. */
  const double readers = (RUN - 2 + 2 * floor_distinct(job.nodes, 2)) / RUN;
  const double bytes = readers * lines * midpoints * (MOST_FOLD - 14.5) * SAMPLES * sizeof(float);
  for (int from = 0; from < job.nodes; from++) {
    for (int to = 0; to < job.nodes; to++) floor_bytes(from, to, bytes / job.nodes / job.nodes);
  }
  floor_trips(lines * (2 + (2 + 2. / RUN) * midpoints / job.ranks));
}
