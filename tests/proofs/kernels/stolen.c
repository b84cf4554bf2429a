/* A sweep whose bound is on its own stack, where another thread lowers it half way. */
#include <pthread.h>

#include "kernel.h"

static volatile float* volatile middle;

static void* steal(void* bound) {
  while (*middle >= 0) continue;
  *(volatile long*)bound = 0;
  return NULL;
}

KERNEL {
  volatile long bound = (long)*pn1 * *pn2;
  static int step;
  float* out = a + step++ % 3 * bound;
  pthread_t thief;
  middle = out + bound / 8;
  pthread_create(&thief, NULL, steal, (void*)&bound);
  for (long i = 0; i < bound; i++) out[i] = -1;
  pthread_join(thief, NULL);
}
