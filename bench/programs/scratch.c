/* A task farm whose workers each have a scratch panel in the segment. A task sums many traces into the panel,
 * along curves that the model gives, and then adds the panel to the image under striped locks.
 *   aligned: each panel has whole pages.
 *   packed:  neighbours' panels share a page. */
#include <string.h>

#include "ipc.h"
#include "job.h"

enum variant { ALIGNED, PACKED };
enum { NO_MORE = -1, SAMPLES = 2048, STRIPES = 8, PAGE_CELLS = 1024, IMAGES = 16 };

static void migrate(const uint32_t* delays, int64_t cells, int64_t task, int traces, uint32_t* panel) {
  uint32_t trace[SAMPLES];
  memset(panel, 0, cells * sizeof *panel);
  for (int number = 0; number < traces; number++) {
    for (int sample = 0; sample < SAMPLES; sample++) trace[sample] = (task + number) * 40503 + sample;
    for (int64_t cell = 0; cell < cells; cell++) {
      const uint32_t time = delays[cell] + number;
      if (time < SAMPLES) panel[cell] += trace[time];
    }
  }
}

void rank_main(void) {
  job_need_ranks(2);
  const enum variant variant = job_variant((const char*[]){"aligned", "packed", NULL});
  const int64_t cells = job_sized(job_draw(150000, 250000), 100) | 1,
                tasks = job_lengthened(20, 2) * job.ranks;
  const int64_t pitch = variant == ALIGNED ? (cells / PAGE_CELLS + 1) * PAGE_CELLS : cells;
  const int traces = job_draw(300, 500);
  uint32_t* delays = ipc_memory((1 + IMAGES + job.ranks) * pitch * sizeof *delays);
  uint32_t* images = delays + pitch;
  uint32_t* panel = images + (IMAGES + job.rank) * pitch;
  const int locks = ipc_semaphores(IMAGES * STRIPES), queue = ipc_queue();
  for (int64_t cell = 0; job.rank == 0 && cell < cells; cell++) delays[cell] = cell % (SAMPLES - 100);
  for (int lock = 0; job.rank == 0 && lock < IMAGES * STRIPES; lock++) ipc_change(locks, lock, 1);

  job_begin();
  for (int64_t next = 0; job.rank == 0 && next < tasks + job.ranks - 1; next++) {
    const int64_t task = next < tasks ? next : NO_MORE;
    ipc_send(queue, 1, &task, sizeof task);
  }
  for (int64_t task; job.rank != 0 && (ipc_receive(queue, 1, &task, sizeof task), task != NO_MORE);) {
    migrate(delays, cells, task, traces / 2 + job_hash(task, 0) % traces, panel);
    uint32_t* image = images + task % IMAGES * pitch;
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      uint64_t added = 0;
      ipc_lock(locks, task % IMAGES * STRIPES + stripe);
      const int64_t end = job_share(cells, STRIPES, stripe + 1);
      for (int64_t cell = job_share(cells, STRIPES, stripe); cell < end; cell++) {
        image[cell] += panel[cell] & 255;
        added += panel[cell] & 255;
      }
      ipc_unlock(locks, task % IMAGES * STRIPES + stripe);
      job_credit(added);
    }
  }
  job_end(tasks);

  for (int64_t cell = 0; job.rank == 0 && cell < IMAGES * pitch; cell++) job_debit(images[cell]);
  /* A worker gets the task, and for each stripe the lock and the pages. */
  floor_trips(tasks / (job.ranks - 1.0) * (1 + 2 * STRIPES));
}
