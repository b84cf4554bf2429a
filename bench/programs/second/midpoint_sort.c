/* Sorts shot records into midpoint gathers and stacks them, a line at a time. Rank 0 makes a private segment
 * for each line and mails its id. Ranks claim places in the gathers with atomic counters. */
#include <stdatomic.h>
#include <string.h>
#include <sys/shm.h>

#include "ipc.h"
#include "job.h"
#include "trace.h"

enum { MOST_SAMPLES = 3001, CHANNELS = 24 };

struct trace {
  int64_t number;
  int32_t header[58];
  float samples[];
};

static int share_segment(int queue, size_t bytes) {
  int id;
  if (job.rank != 0) {
    ipc_receive(queue, job.rank, &id, sizeof id);
    return id;
  }
  id = job_must(shmget(IPC_PRIVATE, bytes, 0600), "shmget");
  for (int rank = 1; rank < job.ranks; rank++) ipc_send(queue, rank, &id, sizeof id);
  return id;
}

void rank_main(void) {
  const int samples = job_draw(750, MOST_SAMPLES / 2) * 2, passes = 120000 / samples;
  const int64_t shots = job_sized(job_draw(12, 20), 2) * job.ranks, lines = job_lengthened(12, 2);
  const size_t trace_bytes = sizeof(struct trace) + samples * sizeof(float);
  const int queue = ipc_queue(), barrier = ipc_semaphores(3);
  float own[MOST_SAMPLES];

  job_begin();
  for (int64_t line = 0; line < lines; line++) {
    const int id = share_segment(queue, shots * (sizeof(atomic_long) + CHANNELS * trace_bytes));
    atomic_long* fold = ipc_attach(id);
    char* gathers = (char*)(fold + shots);
    for (int64_t shot = job_share(shots, job.ranks, job.rank);
         shot < job_share(shots, job.ranks, job.rank + 1); shot++) {
      for (int channel = 0; channel < CHANNELS; channel++) {
        const int64_t number = (line * shots + shot) * CHANNELS + channel,
                      midpoint = (shot + channel) % shots;
        trace_fill(own, samples, number);
        trace_filter(own, samples, passes);
        job_credit(trace_checksum(own, samples, number));
        const long place = atomic_fetch_add(&fold[midpoint], 1);
        if (place >= CHANNELS) job_fail("wrong answer: a gather overflows");
        struct trace* trace = (struct trace*)(gathers + (midpoint * CHANNELS + place) * trace_bytes);
        *trace = (struct trace){number, {channel}};
        memcpy(trace->samples, own, samples * sizeof *own);
      }
    }
    ipc_barrier(barrier, line);
    if (job.rank == 0) job_must(shmctl(id, IPC_RMID, NULL), "shmctl");
    for (int64_t midpoint = job_share(shots, job.ranks, job.rank);
         midpoint < job_share(shots, job.ranks, job.rank + 1); midpoint++) {
      memset(own, 0, sizeof own);
      for (long place = 0; place < fold[midpoint]; place++) {
        const struct trace* trace = (struct trace*)(gathers + (midpoint * CHANNELS + place) * trace_bytes);
        job_debit(trace_checksum(trace->samples, samples, trace->number));
        const int moveout = trace->header[0] * trace->header[0] / 4;
        for (int t = moveout; t < samples; t++) own[t - moveout] += trace->samples[t];
        trace_filter(own, samples, passes / 2);
      }
    }
    job_must(shmdt(fold), "shmdt");
  }
  job_end(lines);

  const int64_t each = shots / job.ranks;
  for (int64_t shot = 0; job.rank == 0 && shot < shots; shot++) {
    for (int channel = 0; channel < CHANNELS; channel++) {
      floor_bytes(job_node_of(shot / each), job_node_of((shot + channel) % shots / each),
                  (double)lines * trace_bytes);
    }
  }
  floor_trips(lines * (6.0 + CHANNELS)); /* The segment, the barrier, the traces, and the others' counters. */
}
