/* Time migration by output trace. Workers claim a few traces at a time from an atomic counter, sum the input
 * over an aperture, and write each result once. Rank 0 polls their flags, and writes out finished traces in
 * order. */
#include <math.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_SAMPLES = 2600, POLL_US = 5000 };

struct control {
  atomic_long next;
  atomic_int finished[];
};

static void migrate(const float* input, int64_t traces, int samples, int aperture, int64_t at,
                    float* result) {
  memset(result, 0, samples * sizeof *result);
  for (int offset = -aperture; offset <= aperture; offset++) {
    const int64_t source = ((at + offset) % traces + traces) % traces;
    const float* trace = input + source * samples;
    job_debit(trace_checksum(trace, samples, source));
    for (int t = 0; t < samples; t++) {
      const float time = sqrtf((float)t * t + 4.f * offset * offset);
      const int below = time;
      if (below + 1 >= samples) break;
      result[t] += (trace[below] + (time - below) * (trace[below + 1] - trace[below])) * t / (time + 1);
    }
  }
}

void rank_main(void) {
  job_need_ranks(2);
  const int samples = job_draw(1400, MOST_SAMPLES - 1) | 1, aperture = job_draw(100, 200),
            claim = job_draw(4, 16);
  const int64_t traces =
      (job.ranks - 1) * job_sized(job_lengthened(120000000 / (samples * aperture), 1), 2L * claim);
  struct control* control = ipc_memory(sizeof *control + traces * sizeof(atomic_int));
  float *input = ipc_memory(traces * samples * sizeof *input),
        *output = ipc_memory(traces * samples * sizeof *output);
  float result[MOST_SAMPLES];
  for (int64_t at = 0; job.rank == 0 && at < traces; at++) {
    trace_fill(input + at * samples, samples, at);
    job_credit((2 * aperture + 1) * trace_checksum(input + at * samples, samples, at));
  }

  job_begin();
  for (int64_t at = 0; job.rank == 0 && at < traces; at++) {
    while (!control->finished[at]) usleep(POLL_US);
    job_debit(trace_checksum(output + at * samples, samples, at));
  }
  for (int64_t first; job.rank != 0 && (first = atomic_fetch_add(&control->next, claim)) < traces;) {
    for (int64_t at = first; at < first + claim && at < traces; at++) {
      migrate(input, traces, samples, aperture, at, result);
      job_credit(trace_checksum(result, samples, at));
      memcpy(output + at * samples, result, samples * sizeof *result);
      control->finished[at] = 1;
    }
  }
  job_end(traces);

  const double bytes = (double)traces * samples * sizeof(float),
               share = job.ranks_per_node / (job.ranks - 1.0);
  floor_broadcast(bytes * floor_distinct(1, share * (2.0 * aperture + claim) / claim));
  for (int node = 1; node < job.nodes; node++) floor_bytes(node, 0, share * bytes);
  floor_trips((double)traces / claim / (job.ranks - 1));
}
