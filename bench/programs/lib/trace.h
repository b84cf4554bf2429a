/* Arithmetic on traces of samples. */
#pragma once

#include <stdint.h>

/* Sample `index` of the noise called `name`, in -1..1. */
float trace_noise(uint64_t name, int64_t index);
void trace_fill(float* trace, int64_t count, uint64_t name);
/* Convolves with a wavelet and restores the gain, `passes` times. */
void trace_filter(float* trace, int64_t count, int passes);
/* Depends on every bit and its place, and on `name`. */
uint64_t trace_checksum(const float* trace, int64_t count, uint64_t name);
uint32_t trace_bits(float sample);
