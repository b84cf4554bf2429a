/* Ranks 0 and 1 take turns: each gets a message, reads the other's record, writes its own, and sends a
 * message. A step is one such hand-over. */
#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { WARM_UP = 20 };

static void play(float* records[2], int64_t samples, int queue, int64_t first, int64_t last) {
  const int other = 1 - job.rank;
  for (int64_t turn = first; job.rank < 2 && turn < last; turn++) {
    uint64_t checksum;
    if (turn % 2 == job.rank) {
      trace_fill(records[job.rank], samples, turn);
      checksum = trace_checksum(records[job.rank], samples, turn);
      ipc_send(queue, 1 + other, &checksum, sizeof checksum);
    } else {
      ipc_receive(queue, 1 + job.rank, &checksum, sizeof checksum);
      if (trace_checksum(records[other], samples, turn) != checksum) job_fail("wrong answer: a stale record");
    }
  }
}

void rank_main(void) {
  job_need_ranks(2);
  const int64_t samples = job_sized(job_draw(200, 900), 8), turns = job_lengthened(5000, 4);
  float* records[2];
  for (int i = 0; i < 2; i++) records[i] = ipc_memory(samples * sizeof(float));
  const int queue = ipc_queue();
  play(records, samples, queue, 0, WARM_UP);

  job_begin();
  play(records, samples, queue, WARM_UP, WARM_UP + turns);
  job_end(turns);

  for (int i = 0; i < 2; i++)
    floor_bytes(job_node_of(i), job_node_of(1 - i), turns / 2.0 * samples * sizeof(float));
  floor_trips(2.0 * turns);
}
