// Prestack Kirchhoff depth migration of one shot, in private memory.
#pragma once

#include "job.h"

typedef struct {
  int first_column;  // A multiple of kTileColumns.
  Pixel pixels[kAperture][kDepth];
} ShotImage;

// Synthesises the shot's traces from the true earth, and migrates them with traveltimes through the
// shot's slab of `model`. The result depends on nothing else.
void migrate_shot(const Job* job, const Velocity* model, int shot, ShotImage* image);
