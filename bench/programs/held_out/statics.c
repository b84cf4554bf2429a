/* Residual statics of a land line, by annealing the power of its stack. Each rank has a stretch of the shot
 * stations and of the receiver stations. It correlates a station's traces with the stack, draws a new shift,
 * and moves those traces within the stack. Stretches of the stack have locks, which one call takes together.
 * Samples are whole numbers, so sums are exact. */
#include <math.h>
#include <stdbool.h>
#include <string.h>
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_CHANNELS = 144, MOST_LAG = 60, LOCK_SPAN = 32 };

struct trace {
  uint64_t checksum;
  float samples[];
};

/* The traces of one station. Shot stations come first, and then receiver stations. */
struct gather {
  int count;
  struct member {
    int64_t number, midpoint, other_station;
  } members[MOST_CHANNELS];
};

static int channels, window, lag, locks;
static int64_t shots, receivers, midpoints;
static char *traces, *stack;
static int* shifts;

/* A recorded trace has room for a shot's shift and a receiver's, on either side of the window. */
static int recorded_samples(void) { return window + 4 * lag; }
static size_t bytes_of(int samples) { return sizeof(struct trace) + samples * sizeof(float); }
static struct trace* recorded(int64_t number) {
  return (struct trace*)(traces + number * bytes_of(recorded_samples()));
}
static struct trace* stacked(int64_t midpoint) {
  return (struct trace*)(stack + midpoint * bytes_of(window));
}
static const float* shifted(int64_t number, int shift) {
  return recorded(number)->samples + 2L * lag + shift;
}

static void seal(struct trace* trace, int samples, uint64_t name) {
  trace->checksum = trace_checksum(trace->samples, samples, name);
}

static void verify(const struct trace* trace, int samples, uint64_t name) {
  if (trace->checksum != trace_checksum(trace->samples, samples, name)) job_fail("wrong answer: a trace");
}

/* In the order of their midpoints. */
static struct gather gather_of(int64_t station) {
  struct gather gather = {0};
  for (int i = 0; i < channels; i++) {
    const bool is_shot = station < shots;
    const int channel = is_shot ? i : channels - 1 - i;
    const int64_t shot = is_shot ? station : station - shots - channel;
    if (shot < 0 || shot >= shots) continue;
    gather.members[gather.count++] = (struct member){shot * channels + channel, 2 * shot + channel,
                                                     is_shot ? shots + shot + channel : shot};
  }
  return gather;
}

static void change_locks(const struct gather* gather, int change) {
  struct sembuf steps[MOST_CHANNELS / LOCK_SPAN + 2];
  const int first = gather->members[0].midpoint / LOCK_SPAN;
  const int count = gather->members[gather->count - 1].midpoint / LOCK_SPAN - first + 1;
  for (int i = 0; i < count; i++) steps[i] = (struct sembuf){first + i, change, SEM_UNDO};
  job_must(semop(locks, steps, count), "semop");
}

/* Flat layers under noise, delayed by the weathering at both stations. */
static void record(int64_t shot) {
  const struct gather gather = gather_of(shot);
  for (const struct member* each = gather.members; each < gather.members + gather.count; each++) {
    const int delay = lrintf(3 * trace_noise(1, shot)) + lrintf(3 * trace_noise(1, each->other_station));
    struct trace* trace = recorded(each->number);
    for (int t = 0; t < recorded_samples(); t++)
      trace->samples[t] = lrintf(500 * (trace_noise(0, t - delay) + trace_noise(each->number + 2, t)));
    seal(trace, recorded_samples(), each->number);
  }
}

static void sum_midpoint(float* sum, int64_t midpoint) {
  memset(sum, 0, window * sizeof *sum);
  for (int channel = midpoint % 2; channel < channels && channel <= midpoint; channel += 2) {
    const int64_t shot = (midpoint - channel) / 2;
    if (shot >= shots) continue;
    const float* samples = shifted(shot * channels + channel, shifts[shot] + shifts[shots + shot + channel]);
    for (int t = 0; t < window; t++) sum[t] += samples[t];
  }
}

/* Better shifts are likelier, and at a temperature of 0 the best is certain. */
static int draw_shift(const double* powers, double temperature, uint64_t name) {
  double peak = 0, best_score = -INFINITY;
  int best = 0;
  for (int shift = -lag; shift <= lag; shift++) peak = fmax(peak, fabs(powers[shift]));
  for (int shift = -lag; shift <= lag; shift++) {
    const double luck = -log(-log(.5 + .4999 * trace_noise(name, shift)));
    const double score = powers[shift] + temperature * peak * luck;
    if (score > best_score) best_score = score, best = shift;
  }
  return best;
}

static bool visit(int64_t station, double temperature, uint64_t name, float* pilots) {
  const struct gather gather = gather_of(station);
  const int before = shifts[station];
  int others[MOST_CHANNELS];
  change_locks(&gather, -1);
  for (int i = 0; i < gather.count; i++) {
    const struct member each = gather.members[i];
    verify(stacked(each.midpoint), window, ~each.midpoint);
    memcpy(pilots + (ptrdiff_t)i * window, stacked(each.midpoint)->samples, window * sizeof *pilots);
    others[i] = shifts[each.other_station];
  }
  change_locks(&gather, 1);

  double powers[2 * MOST_LAG + 1] = {0};
  for (int i = 0; i < gather.count; i++) {
    const int64_t number = gather.members[i].number;
    verify(recorded(number), recorded_samples(), number);
    const float* samples = shifted(number, others[i]);
    float* pilot = pilots + (ptrdiff_t)i * window;
    for (int t = 0; t < window; t++) pilot[t] -= samples[t + before];
    for (int shift = -lag; shift <= lag; shift++) {
      float sum = 0;
      for (int t = 0; t < window; t++) sum += pilot[t] * samples[t + shift];
      powers[lag + shift] += sum;
    }
  }
  const int after = draw_shift(powers + lag, temperature, name);
  if (after == before) return false;

  change_locks(&gather, -1);
  for (const struct member* each = gather.members; each < gather.members + gather.count; each++) {
    const float* samples = shifted(each->number, shifts[each->other_station]);
    struct trace* sum = stacked(each->midpoint);
    for (int t = 0; t < window; t++) sum->samples[t] += samples[t + after] - samples[t + before];
    seal(sum, window, ~each->midpoint);
  }
  shifts[station] = after;
  change_locks(&gather, 1);
  return true;
}

static int64_t first_of(int64_t total, int rank) { return job_share(total, job.ranks, rank); }
static int node_with(int64_t index, int64_t total) {
  return job_node_of(((index + 1) * job.ranks - 1) / total);
}

/* Traces go once to their receiver's node. In each sweep, a stacked trace passes through every node that has
 * one of its stations. */
static void count_floor(int64_t sweeps) {
  bool* users = job_allocate(midpoints * job.nodes);
  for (int64_t number = 0; number < shots * channels; number++) {
    const int64_t shot = number / channels, receiver = shot + number % channels;
    const int from = node_with(shot, shots), to = node_with(receiver, receivers);
    floor_bytes(from, to, bytes_of(recorded_samples()));
    users[(shot + receiver) * job.nodes + from] = users[(shot + receiver) * job.nodes + to] = true;
  }
  for (bool* used = users; used < users + midpoints * job.nodes; used += job.nodes) {
    for (int node = 0; node < job.nodes; node++) {
      int next = (node + 1) % job.nodes;
      while (used[node] && !used[next]) next = (next + 1) % job.nodes;
      if (used[node]) floor_bytes(node, next, (double)sweeps * bytes_of(window));
    }
  }
  floor_trips(sweeps * (1 + 2. * (shots + receivers) / job.ranks)); /* A station's locks, and its stack. */
}

void rank_main(void) {
  channels = job_draw(96, MOST_CHANNELS);
  window = job_draw(450, 650) * 2;
  lag = job_draw(40, MOST_LAG);
  shots = job_sized(job_draw(25, 40), 4) * job.ranks;
  receivers = shots + channels - 1;
  midpoints = shots + receivers - 1;
  const int64_t sweeps = job_lengthened(8, 2);
  const int lock_count = midpoints / LOCK_SPAN + 1;
  traces = ipc_memory(shots * channels * bytes_of(recorded_samples()));
  stack = ipc_memory(midpoints * bytes_of(window));
  shifts = ipc_memory((shots + receivers) * sizeof *shifts);
  locks = ipc_semaphores(lock_count);
  const int barrier = ipc_semaphores(3);
  float* pilots = job_allocate(sizeof *pilots * channels * window);
  const int rank = job.rank;

  for (int i = 0; rank == 0 && i < lock_count; i++) ipc_change(locks, i, 1);
  for (int64_t shot = first_of(shots, rank); shot < first_of(shots, rank + 1); shot++) record(shot);
  ipc_barrier(barrier, 0);
  for (int64_t midpoint = first_of(midpoints, rank); midpoint < first_of(midpoints, rank + 1); midpoint++) {
    sum_midpoint(stacked(midpoint)->samples, midpoint);
    seal(stacked(midpoint), window, ~midpoint);
  }

  job_begin();
  int64_t moves = 0;
  for (int64_t sweep = 1; sweep <= sweeps; sweep++) {
    const double temperature = .3 * (sweeps - sweep) / sweeps;
    for (int64_t shot = first_of(shots, rank); shot < first_of(shots, rank + 1); shot++)
      moves += visit(shot, temperature, job_hash(sweep, shot), pilots);
    for (int64_t at = shots + first_of(receivers, rank); at < shots + first_of(receivers, rank + 1); at++)
      moves += visit(at, temperature, job_hash(sweep, at), pilots);
    ipc_barrier(barrier, sweep);
  }
  job_end(sweeps);

  for (int64_t midpoint = first_of(midpoints, rank); midpoint < first_of(midpoints, rank + 1); midpoint++) {
    sum_midpoint(pilots, midpoint);
    for (int t = 0; t < window; t++) {
      if (stacked(midpoint)->samples[t] != pilots[t]) job_fail("wrong answer: the stack at %ld", midpoint);
    }
  }
  if (rank != 0) return;
  job_figure("moves_of_rank_0", moves);
  count_floor(sweeps);
}
