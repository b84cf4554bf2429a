/* Normal moveout into a work array, with a stretch mute. Dead traces are zeroed. memcpy puts the result back.
 */
#include "kernel.h"

KERNEL {
  float work[8192];
  int nt = *pn1, i, it;
  for (i = 0; i < *pn2; i++) {
    float *in = b + (long)i * nt, x = 0.2f * i;
    if (in[0] < 0.05f) {
      memset(a + (long)i * nt, 0, nt * sizeof(float));
      continue;
    }
    for (it = 0; it < nt; it++) {
      float v = 1.5f + c[it], t = sqrt(it * (float)it + x * x / (v * v));
      int k = t;
      if (k < nt - 1 && t < 1.5f * it)
        work[it] = in[k] + (t - k) * (in[k + 1] - in[k]);
      else
        work[it] = 0;
    }
    memcpy(a + (long)i * nt, work, nt * sizeof(float));
  }
}
