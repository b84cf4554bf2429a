/* Sorts sail lines from shot order into midpoint gathers, and stacks them. It is a counting sort: each rank
 * counts its traces by bin, rank 0 lays the gathers out, and each rank copies its traces to their places in a
 * shared buffer. Ranks then correct and stack equal shares of the buffer, and rank 0 takes the section. */
#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "ipc.h"
#include "job.h"

struct trace {
  int32_t bin, channel;
  char other_headers[232];
  float samples[];
};

static int64_t traces, samples, channels, shot_spacing, feathering, bins;
static char* sorted;

static size_t trace_bytes(void) { return sizeof(struct trace) + samples * sizeof(float); }
static struct trace* trace_at(int64_t place) { return (struct trace*)(sorted + place * trace_bytes()); }
static int64_t first_trace(int rank) { return job_share(traces, job.ranks, rank); }
static int stacker(int64_t gather_start) { return gather_start * job.ranks / (traces + 1); }

/* Currents push the cable aside, and its far end most. */
static int bin_of(int64_t line, int64_t trace) {
  const int64_t shot = trace / channels, channel = trace % channels;
  return shot * shot_spacing + channel + job_hash(line, shot) % feathering * channel / channels;
}

static uint64_t checksum(int64_t bin, const float* values) {
  uint64_t sum = 0;
  for (int64_t i = 0; i < samples; i++) {
    uint32_t bits;
    memcpy(&bits, &values[i], sizeof bits);
    sum += bits;
  }
  return job_hash(bin, sum);
}

static void load(int64_t line, int64_t number, struct trace* trace) {
  trace->bin = bin_of(line, number);
  trace->channel = number % channels;
  uint32_t noise = job_hash(number, line);
  for (int64_t i = 0; i < samples; i++) {
    noise = noise * 1664525 + 1013904223;
    trace->samples[i] = (int32_t)noise * 0x1p-31f;
  }
}

/* Turns each rank's count for a bin into the place of its first trace there. */
static void lay_out(int32_t* counts, int32_t* starts) {
  int32_t place = 0;
  for (int64_t bin = 0; bin < bins; bin++) {
    starts[bin] = place;
    for (int rank = 0; rank < job.ranks; rank++) {
      const int32_t count = counts[rank * bins + bin];
      counts[rank * bins + bin] = place;
      place += count;
    }
  }
  starts[bins] = place;
}

static void stack(int64_t bin, const int32_t* starts, float* sum) {
  memset(sum, 0, samples * sizeof *sum);
  for (int64_t place = starts[bin]; place < starts[bin + 1]; place++) {
    const struct trace* trace = trace_at(place);
    job_debit(checksum(bin, trace->samples) + trace->channel);
    const float moveout = 0.4f * samples * trace->channel / channels;
    for (int64_t i = 0; i < samples; i++) {
      const float time = sqrtf((float)i * i + moveout * moveout);
      const int64_t at = time;
      if (at + 1 >= samples) break;
      sum[i] += trace->samples[at] + (time - at) * (trace->samples[at + 1] - trace->samples[at]);
    }
  }
  job_credit(checksum(bin, sum));
}

static void count_traces(int64_t line, int rank, int32_t* counts) {
  memset(counts, 0, bins * sizeof *counts);
  for (int64_t t = first_trace(rank); t < first_trace(rank + 1); t++) counts[bin_of(line, t)]++;
}

static void count_floor(int64_t line, int32_t* counts, int32_t* starts) {
  for (int rank = 0; rank < job.ranks; rank++) count_traces(line, rank, counts + rank * bins);
  lay_out(counts, starts);
  for (int rank = 0; rank < job.ranks; rank++) {
    floor_bytes(job_node_of(rank), 0, bins * sizeof *counts);
    floor_bytes(0, job_node_of(rank), bins * sizeof *counts);
    for (int64_t t = first_trace(rank); t < first_trace(rank + 1); t++) {
      floor_bytes(job_node_of(rank), job_node_of(stacker(starts[bin_of(line, t)])), trace_bytes());
    }
  }
  floor_broadcast(bins * sizeof *starts);
  for (int64_t bin = 0; bin < bins; bin++) {
    floor_bytes(job_node_of(stacker(starts[bin])), 0, samples * sizeof(float));
  }
  /* Four barriers, and a first read after each. */
  floor_trips(8);
}

void rank_main(void) {
  traces = job_sized(job_draw(1500, 1900), 20) * job.ranks;
  samples = job_draw(1300, 1700);
  channels = job_draw(240, 480);
  shot_spacing = job_draw(3, 6);
  feathering = job_draw(4, 16);
  bins = traces / channels * shot_spacing + channels + feathering;
  const int64_t lines = job_lengthened(54, 2);
  sorted = ipc_memory(traces * trace_bytes());
  int32_t* counts = ipc_memory(job.ranks * bins * sizeof *counts);
  int32_t* starts = ipc_memory((bins + 1) * sizeof *starts);
  float* section = ipc_memory(bins * samples * sizeof *section);
  const int gate = ipc_semaphores(3);
  int32_t* mine = counts + job.rank * bins;
  struct trace* trace = job_allocate(trace_bytes());

  job_begin();
  for (int64_t line = 0; line < lines; line++) {
    count_traces(line, job.rank, mine);
    ipc_barrier(gate, 0);
    if (job.rank == 0) lay_out(counts, starts);
    ipc_barrier(gate, 1);
    for (int64_t t = first_trace(job.rank); t < first_trace(job.rank + 1); t++) {
      load(line, t, trace);
      job_credit(checksum(trace->bin, trace->samples) + trace->channel);
      memcpy(trace_at(mine[trace->bin]++), trace, trace_bytes());
    }
    ipc_barrier(gate, 2);
    for (int64_t bin = 0; bin < bins; bin++) {
      if (stacker(starts[bin]) == job.rank) stack(bin, starts, section + bin * samples);
    }
    ipc_barrier(gate, 3);
    for (int64_t bin = 0; job.rank == 0 && bin < bins; bin++)
      job_debit(checksum(bin, section + bin * samples));
  }
  job_end(lines);

  free(trace);
  for (int64_t line = 0; job.rank == 0 && line < lines; line++) count_floor(line, counts, starts);
}
