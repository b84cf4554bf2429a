#include "trace.h"

#include <math.h>
#include <string.h>

#include "job.h"

enum { TAPS = 12, WINDOW = 1024 };
static const float WAVELET[TAPS] = {.9f,  .31f,  -.22f, .13f,  -.17f, .08f,
                                    .05f, -.11f, .07f,  -.03f, .02f,  -.01f};

float trace_noise(uint64_t name, int64_t index) {
  return (int32_t)(job_hash(name, index) >> 40) * 0x1p-23f - 1;
}

void trace_fill(float* trace, int64_t count, uint64_t name) {
  for (int64_t i = 0; i < count; i++) trace[i] = trace_noise(name, i);
}

/* The window is taken to repeat. */
static void filter_window(float* window, int count) {
  float padded[WINDOW + TAPS], energy = 1e-20f;
  memcpy(padded, window, count * sizeof *window);
  for (int i = 0; i < TAPS; i++) padded[count + i] = padded[i];
  for (int i = 0; i < count; i++) energy += padded[i] * padded[i];
  const float gain = sqrtf(count / energy);
  for (int i = 0; i < count; i++) {
    float sum = 0;
    for (int tap = 0; tap < TAPS; tap++) sum += WAVELET[tap] * padded[i + tap];
    window[i] = gain * sum;
  }
}

void trace_filter(float* trace, int64_t count, int passes) {
  for (int pass = 0; pass < passes; pass++) {
    for (int64_t at = 0; at < count; at += WINDOW)
      filter_window(trace + at, count - at < WINDOW ? count - at : WINDOW);
  }
}

uint32_t trace_bits(float sample) {
  uint32_t bits;
  memcpy(&bits, &sample, sizeof bits);
  return bits;
}

uint64_t trace_checksum(const float* trace, int64_t count, uint64_t name) {
  uint64_t sum = 0;
  for (int64_t i = 0; i < count; i++) sum += (uint64_t)trace_bits(trace[i]) * (uint32_t)(2 * i + 1);
  return job_hash(name, sum);
}
