#include "flow.h"

#include "job.h"
#include "trace.h"

int flow_first_rank(int stage) { return job_share(job.ranks, FLOW_STAGES, stage); }
int flow_width(int stage) { return flow_first_rank(stage + 1) - flow_first_rank(stage); }
int flow_rank_for(int stage, int64_t gather) { return flow_first_rank(stage) + gather % flow_width(stage); }

struct flow flow_draw(void) {
  job_need_ranks(FLOW_STAGES);
  const int64_t samples = job_draw(30000, 90000);
  struct flow flow = {.samples = job_sized(samples, 100) | 1, .passes = job_draw(40, 100)};
  flow.gathers = flow_width(0) * job_lengthened(700000000 / (samples * flow.passes), 12);
  while (job.rank >= flow_first_rank(flow.stage + 1)) flow.stage++;
  return flow;
}

void flow_process(const struct flow* flow, int64_t gather, float* samples) {
  const uint64_t name = gather * FLOW_STAGES + flow->stage;
  if (flow->stage == 0) {
    trace_fill(samples, flow->samples, gather);
  } else {
    job_debit(trace_checksum(samples, flow->samples, name));
  }
  trace_filter(samples, flow->samples, flow->passes);
  if (flow->stage + 1 < FLOW_STAGES) job_credit(trace_checksum(samples, flow->samples, name + 1));
}
