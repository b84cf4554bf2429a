#pragma once

#include "job.h"

// Runs job->forks workers until the master stops them. Returns the exit status.
int run_workers(const Job* job);
