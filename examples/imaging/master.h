#pragma once

#include "job.h"

// Loads the model, hands out the work of each pass and writes the results. The raw file holds the
// image of every pass, and the picture shows the last. Returns the exit status.
int run_master(const Job* job);
