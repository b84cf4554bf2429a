#pragma once

#include "job.h"

// Writes the image to the job's PNG file: positive amplitudes in blue, negative in red.
void write_picture(const Job* job, const Pixel* image);
