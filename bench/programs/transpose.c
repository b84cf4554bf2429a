/* A separable 2-D filter: each rank filters its rows, and then collects its columns from everybody's rows. */
#include <math.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { TILE = 32 };

static uint64_t weigh(float sample, int64_t row, int64_t column, int64_t step) {
  return (uint64_t)trace_bits(sample) * (uint32_t)(2 * (row * 40503 + column + step) + 1);
}

void rank_main(void) {
  const int64_t points = job_draw(150000, 300000);
  const int passes = job_draw(60, 160);
  const int64_t n = (int64_t)fmax(sqrt((double)job_sized(points, 1) * job.ranks), job.ranks) | 1;
  const int64_t steps = job_lengthened(500000000 / (points * passes), 3);
  const int64_t first = job_share(n, job.ranks, job.rank), last = job_share(n, job.ranks, job.rank + 1);
  float *from = ipc_memory(n * n * sizeof *from), *to = ipc_memory(n * n * sizeof *to);
  const int barrier = ipc_semaphores(3);
  trace_fill(from + first * n, (last - first) * n, job.rank);

  job_begin();
  for (int64_t step = 0; step < steps; step++) {
    uint64_t written = 0, read = 0;
    for (int64_t row = first; row < last; row++) {
      trace_filter(from + row * n, n, passes);
      for (int64_t column = 0; column < n; column++)
        written += weigh(from[row * n + column], row, column, step);
    }
    ipc_barrier(barrier, step);
    for (int64_t tile = 0; tile < n; tile += TILE) {
      for (int64_t column = first; column < last; column++) {
        for (int64_t row = tile; row < tile + TILE && row < n; row++) {
          read += weigh(to[column * n + row] = from[row * n + column], row, column, step);
        }
      }
    }
    job_credit(written);
    job_debit(read);
    float* next = to;
    to = from;
    from = next;
  }
  job_end(steps);

  const double block = (double)n * n / job.nodes / job.nodes * sizeof(float);
  for (int pair = 0; pair < job.nodes * job.nodes; pair++)
    floor_bytes(pair / job.nodes, pair % job.nodes, steps * block);
  floor_trips(2.0 * steps);
}
