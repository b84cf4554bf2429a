/* The pipeline's twin: each stage sends its gathers on to the next stage's ranks in turn. */
#include <stdlib.h>

#include "flow.h"
#include "job.h"
#include "net.h"

void rank_main(void) {
  const struct flow flow = flow_draw();
  const size_t bytes = flow.samples * sizeof(float);
  float* samples = job_allocate(bytes);

  job_begin();
  for (int64_t gather = 0; gather < flow.gathers; gather++) {
    if (flow_rank_for(flow.stage, gather) != job.rank) continue;
    if (flow.stage > 0) net_receive(flow_rank_for(flow.stage - 1, gather), samples, bytes);
    flow_process(&flow, gather, samples);
    if (flow.stage + 1 < FLOW_STAGES) net_send(flow_rank_for(flow.stage + 1, gather), samples, bytes);
  }
  job_end(flow.gathers);

  for (int64_t gather = 0; gather < flow.gathers; gather++) {
    for (int stage = 1; stage < FLOW_STAGES; stage++) {
      floor_bytes(job_node_of(flow_rank_for(stage - 1, gather)), job_node_of(flow_rank_for(stage, gather)),
                  bytes);
    }
  }
  floor_trips(1);
  free(samples);
}
