// The synthetic earth that the survey was shot over, and the velocity model that approximates it.
#pragma once

#include "job.h"

enum { kHorizons = 6 };

typedef struct {
  float row;
  float strength;
} Reflector;

// Where a horizon crosses a column.
Reflector reflector(const Job* job, int horizon, int column);

int true_velocity(const Job* job, int row, int column);

// Writes the starting model, which is too slow at depth, to the job's model file.
void write_model(const Job* job);

// Applies to some planes the correction that precedes `pass`. The last one completes the model.
void update_model(const Job* job, Velocity* model, Range planes, int pass);
