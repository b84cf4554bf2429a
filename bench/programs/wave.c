#include "wave.h"

#include <math.h>
#include <string.h>

#include "job.h"

static const float WEIGHT[HALO + 1] = {-205.f / 72, 8.f / 5, -1.f / 5, 8.f / 315, -1.f / 560};
static const float COURANT_SQUARED = 0.125f;

/* Short waves change much in a step, so one stale halo shows. */
static double draw_wavenumber(int64_t points) {
  return 2 * M_PI * job_draw(points / 8 + 1, points / 4 + 1) / points;
}

static double second_derivative(double k) {
  double sum = WEIGHT[0];
  for (int i = 1; i <= HALO; i++) sum += 2 * WEIGHT[i] * cos(i * k);
  return sum;
}

static int64_t row_start(const struct wave* wave, int64_t y) {
  return (wave->dimensions == 3 ? y + HALO : 0) * (wave->nx + 2L * HALO) + HALO;
}

struct wave wave_draw(int dimensions) {
  struct wave wave = {dimensions, .ny = 1};
  const double scale = pow(job.size, 1.0 / dimensions);
  const int64_t nx = dimensions == 2 ? job_draw(2500, 6000) : job_draw(120, 180);
  const int64_t ny = dimensions == 2 ? 1 : job_draw(120, 180);
  const int64_t depth = dimensions == 2 ? job_draw(180, 330) : job_draw(60, 90);
  wave.nx = (int64_t)fmax(nx * scale, 2 * HALO) | 1;
  if (dimensions == 3) wave.ny = fmax(ny * scale, 2 * HALO);
  wave.nz = (int64_t)fmax(depth * scale, HALO) * job.ranks + job_draw(0, job.ranks - 1);
  wave.layer = (wave.nx + 2L * HALO) * (dimensions == 3 ? wave.ny + 2L * HALO : 1);
  wave.first = job_share(wave.nz, job.ranks, job.rank);
  wave.last = job_share(wave.nz, job.ranks, job.rank + 1);
  wave.steps = job_lengthened((dimensions == 2 ? 350000000 : 220000000) / (nx * ny * depth), 4);
  wave.kx = draw_wavenumber(wave.nx);
  wave.ky = dimensions == 3 ? draw_wavenumber(wave.ny) : 0;
  wave.kz = draw_wavenumber(wave.nz);
  const double laplacian = second_derivative(wave.kx) + second_derivative(wave.kz) +
                           (dimensions == 3 ? second_derivative(wave.ky) : 0);
  wave.omega = acos(1 + COURANT_SQUARED * laplacian / 2);
  return wave;
}

static float exact(const struct wave* wave, int64_t x, int64_t y, int64_t z, int64_t time) {
  return cos(wave->kx * x + wave->ky * y + wave->kz * z - wave->omega * time);
}

static void repeat_edges(const struct wave* wave, float* field) {
  for (int64_t y = 0; y < wave->ny; y++) {
    float* row = field + row_start(wave, y);
    memcpy(row - HALO, row + wave->nx - HALO, HALO * sizeof *row);
    memcpy(row + wave->nx, row, HALO * sizeof *row);
  }
  if (wave->dimensions == 2) return;
  const int64_t width = wave->nx + 2L * HALO, margin = HALO * width;
  memcpy(field, field + wave->ny * width, margin * sizeof *field);
  memcpy(field + wave->ny * width + margin, field + margin, margin * sizeof *field);
}

void wave_start(const struct wave* wave, int64_t z, float* before, float* now, float* velocity) {
  for (int64_t y = 0; y < wave->ny; y++) {
    for (int64_t x = 0, at = row_start(wave, y); x < wave->nx; x++, at++) {
      before[at] = exact(wave, x, y, z, -1);
      now[at] = exact(wave, x, y, z, 0);
      velocity[at] = COURANT_SQUARED;
    }
  }
  repeat_edges(wave, now);
}

static inline void advance(const struct wave* wave, int dimensions, float* restrict field,
                           const float* const* around, const float* velocity) {
  const float* here = around[HALO];
  const int64_t width = wave->nx + 2L * HALO;
  for (int64_t y = 0; y < wave->ny; y++) {
    const int64_t start = row_start(wave, y), end = start + wave->nx;
    for (int64_t at = start; at < end; at++) {
      float sum = dimensions * WEIGHT[0] * here[at];
      for (int i = 1; i <= HALO; i++) {
        float ring = here[at - i] + here[at + i] + around[HALO - i][at] + around[HALO + i][at];
        if (dimensions == 3) ring += here[at - i * width] + here[at + i * width];
        sum += WEIGHT[i] * ring;
      }
      field[at] = 2 * here[at] - field[at] + velocity[at] * sum;
    }
  }
}

void wave_advance(const struct wave* wave, float* field, const float* const* around, const float* velocity) {
  if (wave->dimensions == 2) {
    advance(wave, 2, field, around, velocity);
  } else {
    advance(wave, 3, field, around, velocity);
  }
  repeat_edges(wave, field);
}

void wave_check(const struct wave* wave, int64_t z, const float* field) {
  const float rounding = 1e-5f + 5e-7f * wave->steps;
  for (int64_t y = 0; y < wave->ny; y++) {
    for (int64_t x = 0; x < wave->nx; x++) {
      const float error = fabsf(field[row_start(wave, y) + x] - exact(wave, x, y, z, wave->steps));
      if (!(error < rounding)) job_fail("wrong answer: off by %g in layer %lld", error, (long long)z);
    }
  }
}

void wave_floor(const struct wave* wave, double trips_per_step) {
  const double bytes = (double)wave->steps * HALO * wave->nx * wave->ny * sizeof(float);
  for (int rank = 0; rank < job.ranks; rank++) {
    const int here = job_node_of(rank), next = job_node_of((rank + 1) % job.ranks);
    floor_bytes(here, next, bytes);
    floor_bytes(next, here, bytes);
  }
  floor_trips(trips_per_step * wave->steps);
}
