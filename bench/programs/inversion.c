/* An inversion: every worker reads the whole model and reports a misfit, and then the master rewrites the
 * model. */
#include <stdlib.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { DATA_SAMPLES = 5003 };

static float model_misfit(const float* model, int64_t cells, int passes) {
  float data[DATA_SAMPLES] = {0};
  for (int64_t at = 0; at < cells; at += DATA_SAMPLES) {
    for (int64_t i = 0; i < DATA_SAMPLES && at + i < cells; i++) data[i] += model[at + i];
    trace_filter(data, DATA_SAMPLES, passes);
  }
  return data[job.rank % DATA_SAMPLES];
}

void rank_main(void) {
  job_need_ranks(2);
  const int64_t usual_cells = job_draw(1500000, 3000000), cells = job_sized(usual_cells, 100) | 1;
  const int passes = job_draw(10, 20);
  const int64_t steps = job_lengthened(500000000 / (usual_cells * passes), 3);
  float* misfits = ipc_memory((job.ranks + cells) * sizeof(float));
  float* model = misfits + job.ranks;
  const int barrier = ipc_semaphores(3);
  float* gradient = NULL;
  if (job.rank == 0) {
    trace_fill(model, cells, 0);
    trace_fill(gradient = job_allocate(cells * sizeof *gradient), cells, 1);
  }

  job_begin();
  for (int64_t step = 0; step < steps; step++) {
    if (job.rank == 0) {
      float misfit = 0;
      for (int rank = 1; rank < job.ranks; rank++) misfit += misfits[rank];
      const float stride = 0.05f + 0.001f * misfit / job.ranks;
      for (int64_t cell = 0; cell < cells; cell++) model[cell] -= stride * gradient[cell];
      job_credit((job.ranks - 1) * trace_checksum(model, cells, step));
    }
    ipc_barrier(barrier, 0);
    if (job.rank != 0) {
      job_debit(trace_checksum(model, cells, step));
      const float misfit = model_misfit(model, cells, passes);
      misfits[job.rank] = misfit;
      job_credit(trace_checksum(&misfit, 1, step));
    }
    ipc_barrier(barrier, 1);
    for (int rank = 1; job.rank == 0 && rank < job.ranks; rank++)
      job_debit(trace_checksum(misfits + rank, 1, step));
  }
  job_end(steps);

  floor_broadcast((double)steps * cells * sizeof(float));
  floor_trips(4.0 * steps); /* Two meetings, the model and the misfits. */
  free(gradient);
}
