/* The pipeline's work. Gathers of traces pass three stages: one reads and filters, one filters, and one
 * filters and writes. Each stage has a third of the ranks. */
#pragma once

#include <stdint.h>

enum { FLOW_STAGES = 3 };

struct flow {
  int64_t samples, gathers;
  int passes;
  int stage; /* This rank's. */
};

struct flow flow_draw(void);
int flow_first_rank(int stage);
int flow_width(int stage);
/* A stage's ranks take equal numbers of gathers. In the first stage and in the twin, they take them in turn.
 */
int flow_rank_for(int stage, int64_t gather);
void flow_process(const struct flow* flow, int64_t gather, float* samples);
