/* A subroutine for each trace, which calls exp, sin and sqrt for each sample, and then clips. */
#include "kernel.h"
struct parameters {
  int nt;
  float dt, alpha, clip;
}* par;

__attribute__((noinline)) void gain(float* out, float* in) {
  int it;
  for (it = 0; it < par->nt; it++) {
    float t = it * par->dt, x = in[it] * exp(par->alpha * t) * sqrt(t) * sin(3.14159 * it / par->nt);
    if (x > par->clip)
      out[it] = par->clip;
    else if (x < -par->clip)
      out[it] = -par->clip;
    else
      out[it] = x;
  }
}

KERNEL {
  int i;
  if (!par) par = malloc(sizeof *par);
  par->nt = *pn1, par->dt = 0.004, par->alpha = 0.3, par->clip = 2;
  for (i = 0; i < *pn2; i++) gain(a + i * par->nt, b + i * par->nt);
}
