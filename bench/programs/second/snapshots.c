/* Reverse-time migration by pairs of ranks. The even one writes a shot's snapshots into a shared history. The
 * odd one reads them backwards and correlates, while the next shot fills a second history. The pairs' images
 * are then summed up a tree. */
#include <stdlib.h>
#include <string.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { FULL, EMPTY, SUMMED, SEMAPHORES };

static uint64_t total(const int32_t* image, int64_t cells) {
  uint64_t sum = 0;
  for (int64_t i = 0; i < cells; i++) sum += (uint64_t)image[i] * (2 * i + 1);
  return sum;
}

void rank_main(void) {
  job_need_ranks(2);
  const int pairs = job.ranks / 2, pair = job.rank / 2, frames = job_draw(10, 20), passes = job_draw(40, 80);
  const int64_t usual_cells = job_draw(120000, 260000), cells = job_sized(usual_cells, 100) | 1;
  const int64_t shots = job_lengthened(600000000 / (usual_cells * frames * passes), 3);
  const int backward = job.rank % 2, set = ipc_semaphores(pairs * SEMAPHORES), own = pair * SEMAPHORES;
  int32_t* images = ipc_memory(pairs * cells * sizeof *images);
  float* histories = NULL;
  for (int each = 0; each < pairs; each++) {
    const int segment = ipc_segment(2L * frames * cells * sizeof *histories);
    if (each == pair) histories = ipc_attach(segment);
  }
  int32_t* image = images + pair * cells;
  float* field = job_allocate(cells * sizeof *field);
  if (histories && backward) ipc_change(set, own + EMPTY, 2);

  job_begin();
  for (int64_t shot = 0; histories && shot < shots; shot++) {
    trace_fill(field, cells, shot * job.ranks + job.rank);
    ipc_change(set, own + (backward ? FULL : EMPTY), -1);
    for (int step = 0; step < frames; step++) {
      const int frame = backward ? frames - 1 - step : step;
      float* snapshot = histories + (shot % 2 * frames + frame) * cells;
      trace_filter(field, cells, passes);
      if (backward) {
        job_debit(trace_checksum(snapshot, cells, frame));
        for (int64_t i = 0; i < cells; i++) image[i] += (int32_t)(8 * snapshot[i] * field[i]);
      } else {
        memcpy(snapshot, field, cells * sizeof *field);
        job_credit(trace_checksum(field, cells, frame));
      }
    }
    ipc_change(set, own + (backward ? EMPTY : FULL), 1);
  }
  if (backward) {
    job_credit(total(image, cells));
    for (int gap = 1; pair % (2 * gap) == 0 && pair + gap < pairs; gap *= 2) {
      ipc_change(set, own + gap * SEMAPHORES + SUMMED, -1);
      for (int64_t i = 0; i < cells; i++) image[i] += image[gap * cells + i];
    }
    ipc_change(set, own + SUMMED, 1);
    if (pair == 0) job_debit(total(image, cells));
  }
  job_end(shots);

  for (int each = 0; each < pairs; each++) {
    const int reader = job_node_of(2 * each + 1);
    floor_bytes(job_node_of(2 * each), reader, (double)shots * frames * cells * sizeof(float));
    floor_bytes(reader, job_node_of(2 * (each & (each - 1)) + 1), cells * sizeof *image);
  }
  floor_trips(3.0 * shots);
  for (int gap = 1; gap < pairs; gap *= 2) floor_trips(2);
  free(field);
}
