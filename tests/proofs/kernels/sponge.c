/* An acoustic step with a sponge, tested point by point. The sizes are globals, and two arrays are written.
 */
#include "kernel.h"
int nx, nz, nb = 20;
float damp[64];

void step(float* p, float* q, float* v) {
  int ix, iz;
  for (ix = 1; ix < nx - 1; ix++) {
    for (iz = 1; iz < nz - 1; iz++) {
      int k = ix * nz + iz;
      float w = 1;
      p[k] = 2 * q[k] - p[k] + 0.1f * v[k] * (q[k - 1] + q[k + 1] + q[k - nz] + q[k + nz] - 4 * q[k]);
      if (ix < nb)
        w *= damp[ix];
      else if (ix >= nx - nb)
        w *= damp[nx - 1 - ix];
      if (iz >= nz - nb) w *= damp[nz - 1 - iz];
      if (ix < nb || ix >= nx - nb || iz >= nz - nb) p[k] *= w, q[k] *= w;
    }
  }
}

KERNEL {
  int i;
  nz = *pn1, nx = *pn2;
  for (i = 0; i < nb; i++) damp[i] = exp(-pow(0.015 * (nb - i), 2));
  step(a, b, c);
}
