/* Rank 0 makes a table of travel times. All ranks then look up rows at random, from cold, and flip a
 * semaphore after each batch to show that they live. */
#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_WIDTH = 500 };

void rank_main(void) {
  const int width = job_draw(200, MOST_WIDTH - 1) | 1, lookups = job_draw(100, 1000), passes = 30000 / width;
  const int64_t rows = job_sized(job_draw(50000000, 70000000) / width, 16);
  const int64_t batches = job_lengthened(30000 / lookups, 1);
  float* table = ipc_memory(rows * width * sizeof *table);
  const int progress = ipc_semaphores(job.ranks);
  for (int64_t row = 0; job.rank == 0 && row < rows; row++) trace_fill(table + row * width, width, row);

  job_begin();
  float stack[MOST_WIDTH] = {0};
  for (int64_t batch = 0; batch < batches; batch++) {
    for (int lookup = 0; lookup < lookups; lookup++) {
      const int64_t row = job_hash(job.rank, batch * lookups + lookup) % rows;
      const float* times = table + row * width;
      job_debit(trace_checksum(times, width, row));
      for (int i = 0; i < width; i++) stack[i] += times[i];
      trace_filter(stack, width, passes);
    }
    ipc_change(progress, job.rank, batch % 2 ? -1 : 1);
  }
  job_end(batches);

  for (int64_t lookup = 0; lookup < batches * lookups; lookup++) {
    const int64_t row = job_hash(job.rank, lookup) % rows;
    trace_fill(stack, width, row);
    job_credit(trace_checksum(stack, width, row));
  }
  floor_broadcast(floor_distinct(rows, (double)batches * lookups * job.ranks_per_node) * width *
                  sizeof(float));
  floor_trips(batches); /* The rows could all come in one stream. */
}
