#include "earth.h"

#include <err.h>
#include <stdio.h>
#include <stdlib.h>

// The starting model is right above this row.
enum { kOverburdenRows = kDepth / 3 };

// A smooth hump of height 1 at 0, which ends at -1 and 1.
static float hump(float x) { return x * x < 1 ? (1 - x * x) * (1 - x * x) : 0; }

Reflector reflector(const Job* job, int horizon, int column) {
  float x = (float)column / (float)job->width;
  switch (horizon) {
    case 0:  // The sea floor.
      return (Reflector){48, 0.7F};
    case 1:  // A dipping bed.
      return (Reflector){75 + 60 * x, -0.9F};
    case 2:  // A syncline, two beds thick.
      return (Reflector){160 + 50 * hump((x - 0.35F) * 4), 1};
    case 3:
      return (Reflector){185 + 44 * hump((x - 0.35F) * 4), -0.8F};
    case 4:  // Two beds that a slanted fault has thrown down.
      return (Reflector){275 - 25 * x + (x > 0.62F ? 30.0F : 0), 1};
    default:
      return (Reflector){320 - 25 * x + (x > 0.65F ? 30.0F : 0), 1};
  }
}

int true_velocity(const Job* job, int row, int column) {
  float gas = hump(((float)column / (float)job->width - 0.72F) * 8) * hump((float)(row - 200) / 35);
  return 1800 + 4 * row + 200 * column / job->width - (int)(250 * gas);
}

static int starting_error(int row) { return row < kOverburdenRows ? 0 : 100 + row / 2; }

void write_model(const Job* job) {
  size_t cells = plane_cells(job);
  Velocity* smooth = allocate(cells, sizeof *smooth);
  Velocity* plane = allocate(cells, sizeof *plane);
  for (size_t i = 0; i < cells; i++) {
    int row = (int)(i / job->width);
    smooth[i] = true_velocity(job, row, (int)(i % job->width)) - starting_error(row);
  }
  FILE* file = fopen(job->model_path, "wb");
  if (file == NULL) err(1, "%s", job->model_path);
  for (int p = 0; p < plane_count(job); p++) {
    // Fine-grained variation makes every page of the model different.
    for (size_t i = 0; i < cells; i++) plane[i] = smooth[i] + scramble(p * cells + i) % 64 - 32;
    if (fwrite(plane, sizeof *plane, cells, file) != cells) err(1, "%s", job->model_path);
  }
  if (fclose(file) != 0) err(1, "%s", job->model_path);
  free(plane);
  free(smooth);
}

void update_model(const Job* job, Velocity* model, Range planes, int pass) {
  int updates = job->passes - 1;
  int width = job->width;
  for (int p = planes.first; p < planes.end; p++) {
    for (int row = kOverburdenRows; row < kDepth; row++) {
      int step = starting_error(row) * pass / updates - starting_error(row) * (pass - 1) / updates;
      Velocity* cells = model + p * plane_cells(job) + (size_t)row * width;
      for (int column = 0; column < width; column++) cells[column] += step;
    }
  }
}
