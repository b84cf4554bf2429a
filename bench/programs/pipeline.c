/* A pipeline over a pool of shared buffers. The segment's header has a ring of buffer numbers in front of
 * each stage, and every rank's statistics. The first stage's ring holds the free buffers. */
#include "flow.h"
#include "ipc.h"
#include "job.h"

struct ring {
  int64_t taken, put;
};

struct statistics {
  int64_t gathers, samples;
};

struct buffer {
  int64_t gather;
  float samples[];
};

static struct ring* rings;
static int* entries;
static int pool_size, locks, counts;

static void put(int stage, int buffer) {
  ipc_lock(locks, stage);
  entries[rings[stage].put++ % pool_size * FLOW_STAGES + stage] = buffer;
  ipc_unlock(locks, stage);
  ipc_change(counts, stage, 1);
}

static int take(int stage) {
  ipc_change(counts, stage, -1);
  ipc_lock(locks, stage);
  const int buffer = entries[rings[stage].taken++ % pool_size * FLOW_STAGES + stage];
  ipc_unlock(locks, stage);
  return buffer;
}

static void count_floor(const struct flow* flow) {
  /* Any rank of the next stage may get a gather. A free buffer's contents need not move. */
  for (int stage = 1; stage < FLOW_STAGES; stage++) {
    const double bytes = (double)flow->gathers * flow->samples * sizeof(float);
    for (int from = flow_first_rank(stage - 1); from < flow_first_rank(stage); from++) {
      for (int to = flow_first_rank(stage); to < flow_first_rank(stage + 1); to++) {
        floor_bytes(job_node_of(from), job_node_of(to), bytes / flow_width(stage - 1) / flow_width(stage));
      }
    }
  }
  /* The count, two locks, two rings and the buffer. */
  floor_trips(6.0 * flow->gathers / flow_width(0));
}

void rank_main(void) {
  const struct flow flow = flow_draw();
  pool_size = 2L * job.ranks + job_draw(0, 7);
  const size_t buffer_bytes = sizeof(struct buffer) + (flow.samples + 1) * sizeof(float);
  const size_t header_bytes =
      FLOW_STAGES * (sizeof *rings + pool_size * sizeof *entries) + job.ranks * sizeof(struct statistics);
  const size_t pool_start = (header_bytes + 4095) / 4096 * 4096;
  char* segment = ipc_memory(pool_start + pool_size * buffer_bytes);
  rings = (struct ring*)segment;
  struct statistics* statistics = (struct statistics*)(rings + FLOW_STAGES);
  entries = (int*)(statistics + job.ranks);
  locks = ipc_semaphores(FLOW_STAGES);
  counts = ipc_semaphores(FLOW_STAGES);
  if (job.rank == 0) {
    for (int stage = 0; stage < FLOW_STAGES; stage++) ipc_change(locks, stage, 1);
    for (int buffer = 0; buffer < pool_size; buffer++) put(0, buffer);
  }

  job_begin();
  for (int64_t turn = job.rank - flow_first_rank(flow.stage); turn < flow.gathers;
       turn += flow_width(flow.stage)) {
    const int number = take(flow.stage);
    struct buffer* buffer = (struct buffer*)(segment + pool_start + number * buffer_bytes);
    if (flow.stage == 0) buffer->gather = turn;
    flow_process(&flow, buffer->gather, buffer->samples);
    statistics[job.rank].gathers++;
    statistics[job.rank].samples += flow.samples;
    put((flow.stage + 1) % FLOW_STAGES, number);
  }
  job_end(flow.gathers);

  if (job.rank != 0) return;
  for (int rank = 0; rank < job.ranks; rank++)
    job_credit(statistics[rank].gathers + statistics[rank].samples);
  job_debit(FLOW_STAGES * flow.gathers * (1 + flow.samples));
  count_floor(&flow);
}
