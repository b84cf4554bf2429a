/* A radix-2 Fourier transform of several signals at once, with real and imaginary parts apart. */
#pragma once

#include <math.h>

enum direction { FORWARD = -1, INVERSE = 1 };

static inline void swap_rows(float* one, float* other, long width) {
  for (long i = 0; i < width; i++) {
    const float kept = one[i];
    one[i] = other[i];
    other[i] = kept;
  }
}

/* Transforms each column of a table in place, unscaled. `rows` is a power of two. */
static inline void fft_columns(float* re, float* im, long rows, long width, enum direction sign) {
  for (long row = 1, mirror = 0; row < rows; row++) {
    long bit = rows / 2;
    for (; mirror & bit; bit /= 2) mirror ^= bit;
    mirror ^= bit;
    if (row >= mirror) continue;
    swap_rows(re + row * width, re + mirror * width, width);
    swap_rows(im + row * width, im + mirror * width, width);
  }
  for (long half = 1; half < rows; half *= 2) {
    for (long k = 0; k < half; k++) {
      const float angle = sign * M_PI * k / half, c = cosf(angle), s = sinf(angle);
      for (long row = k; row < rows; row += 2 * half) {
        for (long a = row * width; a < (row + 1) * width; a++) {
          const long b = a + half * width;
          const float x = c * re[b] - s * im[b], y = s * re[b] + c * im[b];
          re[b] = re[a] - x;
          im[b] = im[a] - y;
          re[a] += x;
          im[a] += y;
        }
      }
    }
  }
}
