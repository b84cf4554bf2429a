/* Pressure and particle velocity on a staggered grid, as one array of cells that is cut into 2-D tiles. Rank
 * 0 makes the first field, and records a line of receivers every few steps. */
#include <math.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

struct cell {
  float p, vx, vz, stiffness;
};

static struct cell* grid;
static int64_t nx, nz, x0, x1, z0, z1;

static uint64_t mark(float value, int64_t x, int64_t z, int64_t step) {
  return (uint64_t)trace_bits(value) * (2 * (z * nx + x + step) + 1);
}

static void update_velocity(int64_t step) {
  for (int64_t z = z0; z < z1; z++) {
    struct cell* row = grid + z * nx;
    for (int64_t x = x0; x < x1; x++) {
      row[x].vx -= 0.4f * (row[x + 1].p - row[x].p);
      row[x].vz -= 0.4f * (row[x + nx].p - row[x].p);
    }
    if (x1 < nx - 1) job_debit(mark(row[x1].p, x1, z, step)), job_credit(mark(row[x1 - 1].vx, x1, z, step));
    if (x0 > 1) job_credit(mark(row[x0].p, x0, z, step));
  }
  for (int64_t x = x0; x < x1; x++) {
    if (z1 < nz - 1) job_debit(mark(grid[z1 * nx + x].p, x, z1, step));
    if (z1 < nz - 1) job_credit(mark(grid[(z1 - 1) * nx + x].vz, x, z1, step));
    if (z0 > 1) job_credit(mark(grid[z0 * nx + x].p, x, z0, step));
  }
}

static void update_pressure(int64_t step) {
  for (int64_t z = z0; z < z1; z++) {
    struct cell* row = grid + z * nx;
    for (int64_t x = x0; x < x1; x++) {
      row[x].p -= row[x].stiffness * (row[x].vx - row[x - 1].vx + row[x].vz - row[x - nx].vz);
    }
    if (x0 > 1) job_debit(mark(row[x0 - 1].vx, x0, z, step));
  }
  for (int64_t x = x0; z0 > 1 && x < x1; x++) job_debit(mark(grid[(z0 - 1) * nx + x].vz, x, z0, step));
}

static uint64_t receivers(int64_t from, int64_t to, int64_t step) {
  uint64_t sum = 0;
  for (int64_t x = from; x < to; x++) sum += mark(grid[nz / 3 * nx + x].p, x, 0, step);
  return sum;
}

void rank_main(void) {
  int across = sqrt(job.ranks);
  while (job.ranks % across) across--;
  const int down = job.ranks / across, every = job_draw(3, 8);
  const int64_t width = job_draw(1200, 2200), height = job_draw(300, 600);
  const int64_t steps = job_lengthened(70000000 / (width * height), 8);
  nx = (int64_t)fmax(width * sqrt(job.size), 4) * across + 3;
  nz = (int64_t)fmax(height * sqrt(job.size), 4) * down + 3;
  x0 = 1 + job_share(nx - 2, across, job.rank % across),
  x1 = 1 + job_share(nx - 2, across, job.rank % across + 1);
  z0 = 1 + job_share(nz - 2, down, job.rank / across),
  z1 = 1 + job_share(nz - 2, down, job.rank / across + 1);
  grid = ipc_memory(nx * nz * sizeof *grid);
  const int barrier = ipc_semaphores(3);
  for (int64_t i = 0; job.rank == 0 && i < nx * nz; i++) {
    grid[i] = (struct cell){trace_noise(0, i), 0, 0, 0.3f + 0.2f * i / (nx * nz)};
  }

  job_begin();
  for (int64_t step = 0; step < steps; step++) {
    if (step % every == 0 && z0 <= nz / 3 && nz / 3 < z1) job_credit(receivers(x0, x1, step));
    if (step % every == 0 && job.rank == 0) job_debit(receivers(1, nx - 1, step));
    update_velocity(step);
    ipc_barrier(barrier, 0);
    update_pressure(step);
    ipc_barrier(barrier, 1);
  }
  job_end(steps);

  for (int rank = 0; rank < job.ranks; rank++) {
    const int here = job_node_of(rank);
    floor_bytes(0, here, (double)nx * nz / job.ranks * sizeof *grid);
    for (int vertical = 0; vertical < 2; vertical++) {
      const int next = rank + (vertical ? across : 1);
      if (vertical ? next >= job.ranks : next % across == 0) continue;
      const double bytes = steps * sizeof(float) * (vertical ? (double)nx / across : (double)nz / down);
      floor_bytes(here, job_node_of(next), bytes);
      floor_bytes(job_node_of(next), here, bytes);
    }
  }
  floor_trips(4.0 * steps);
}
