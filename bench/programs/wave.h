/* The acoustic wave equation, eighth order in space, on a grid that repeats in every direction. The grid is a
 * stack of layers: rows in 2-D, planes in 3-D. Each rank has a slab of them. */
#pragma once

#include <stdint.h>

enum { HALO = 4 };

struct wave {
  int dimensions;
  int64_t nx, ny, nz;
  int64_t layer;       /* Floats in a layer, with the margins that repeat its edges. */
  int64_t first, last; /* This rank's layers are first..last-1. */
  int64_t steps;
  double kx, ky, kz, omega; /* A plane wave that the scheme carries exactly. */
};

struct wave wave_draw(int dimensions);
/* Fills layer `z` of the field at times -1 and 0, and of the velocity. */
void wave_start(const struct wave* wave, int64_t z, float* before, float* now, float* velocity);
/* Turns a layer of the previous time into the next. `around` has the present layers z-HALO..z+HALO. */
void wave_advance(const struct wave* wave, float* field, const float* const* around, const float* velocity);
void wave_check(const struct wave* wave, int64_t z, const float* field);
void wave_floor(const struct wave* wave, double trips_per_step);
