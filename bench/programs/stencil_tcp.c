/* The stencil's twin: each rank has a private slab, and swaps halos with its neighbours. */
#include <stdlib.h>

#include "job.h"
#include "net.h"
#include "wave.h"

/* Odd ranks receive first, so a circle of full sockets cannot form. */
static void shift(int to, const float* out, int from, float* in, size_t bytes) {
  if (job.rank % 2 == 0) net_send(to, out, bytes);
  net_receive(from, in, bytes);
  if (job.rank % 2 == 1) net_send(to, out, bytes);
}

static void swap_halos(const struct wave* wave, float* slab) {
  const int above = (job.rank + job.ranks - 1) % job.ranks, below = (job.rank + 1) % job.ranks;
  const int64_t halo = HALO * wave->layer, own = (wave->last - wave->first) * wave->layer;
  shift(below, slab + own, above, slab, halo * sizeof *slab);
  shift(above, slab + halo, below, slab + halo + own, halo * sizeof *slab);
}

void rank_main(void) {
  job_need_ranks(2);
  const struct wave wave = wave_draw(2 + job_variant((const char*[]){"2d", "3d", NULL}));
  const int64_t depth = wave.last - wave.first, points = (depth + 2L * HALO) * wave.layer;
  float* grids = job_allocate(3 * points * sizeof *grids);
  float *before = grids, *now = before + points, *velocity = now + points;
  for (int64_t z = 0, at = HALO * wave.layer; z < depth; z++, at += wave.layer) {
    wave_start(&wave, wave.first + z, before + at, now + at, velocity + at);
  }
  swap_halos(&wave, now);

  job_begin();
  for (int64_t step = 0; step < wave.steps; step++) {
    for (int64_t z = 0, at = HALO * wave.layer; z < depth; z++, at += wave.layer) {
      const float* around[2 * HALO + 1];
      for (int i = 0; i <= 2 * HALO; i++) around[i] = now + (z + i) * wave.layer;
      wave_advance(&wave, before + at, around, velocity + at);
    }
    float* next = before;
    before = now;
    now = next;
    swap_halos(&wave, now);
  }
  job_end(wave.steps);

  for (int64_t z = 0; z < depth; z++) wave_check(&wave, wave.first + z, now + (z + HALO) * wave.layer);
  wave_floor(&wave, 0.5);
  free(grids);
}
