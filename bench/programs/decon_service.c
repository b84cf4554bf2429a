/* A pool of servers does spiking deconvolution for several processing flows. A flow puts each gather in a
 * private segment of the right size, and queues its id. Any server attaches it, filters it in place, and
 * answers under the flow's own message type. Each flow keeps a few gathers under way. */
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>

#include "ipc.h"
#include "job.h"

enum { UNDER_WAY = 4, MOST_LAGS = 160, NO_MORE = -1 };

struct request {
  int32_t segment, flow, slot, fold;
};

static int64_t samples;
static int flows, lags, most_fold;

static int fold_of(int64_t gather) { return most_fold - job_hash(gather, 0) % (most_fold * 3 / 4); }

static uint64_t checksum(const float* gather, int fold) {
  uint64_t sum = 0;
  for (int64_t i = 0; i < fold * samples; i++) {
    uint32_t bits;
    memcpy(&bits, &gather[i], sizeof bits);
    sum += bits ^ (uint32_t)i;
  }
  return sum;
}

static float correlation(const float* trace, int lag) {
  float sum = 0;
  for (int64_t i = lag; i < samples; i++) sum += trace[i] * trace[i - lag];
  return sum;
}

/* Levinson's recursion for the prediction-error filter. */
static void design(const float* trace, double* filter) {
  double r[MOST_LAGS] = {0}, before[MOST_LAGS];
  for (int lag = 0; lag < lags; lag++) r[lag] = correlation(trace, lag);
  memset(filter, 0, sizeof before);
  filter[0] = 1;
  double error = 1.001 * r[0];
  for (int order = 1; order < lags; order++) {
    double misfit = 0;
    for (int k = 0; k < order; k++) misfit += filter[k] * r[order - k];
    const double reflection = -misfit / error;
    memcpy(before, filter, order * sizeof *filter);
    for (int k = 1; k <= order; k++) filter[k] += reflection * before[order - k];
    error *= 1 - reflection * reflection;
  }
}

static void deconvolve(float* restrict trace, float* restrict input) {
  double filter[MOST_LAGS];
  memcpy(input, trace, samples * sizeof *trace);
  design(input, filter);
  for (int lag = 1; lag < lags; lag++) {
    const float weight = filter[lag];
    for (int64_t i = lag; i < samples; i++) trace[i] += weight * input[i - lag];
  }
}

static void serve(int requests, int replies) {
  float* work = job_allocate(samples * sizeof *work);
  for (struct request request;
       ipc_receive(requests, 1, &request, sizeof request), request.segment != NO_MORE;) {
    float* gather = ipc_attach(request.segment);
    job_debit(checksum(gather, request.fold));
    for (int t = 0; t < request.fold; t++) deconvolve(gather + t * samples, work);
    job_credit(checksum(gather, request.fold));
    job_must(shmdt(gather), "shmdt");
    ipc_send(replies, 1 + request.flow, &request, sizeof request);
  }
  free(work);
}

/* The traces are white reflectivity under a ringing wavelet. */
static float* submit(int64_t number, int slot, int requests) {
  const int fold = fold_of(number);
  const int segment = job_must(shmget(IPC_PRIVATE, fold * samples * sizeof(float), 0600), "shmget");
  float* gather = ipc_attach(segment);
  uint32_t noise = job_hash(number, 1);
  float last = 0, older = 0;
  for (int64_t i = 0; i < fold * samples; i++) {
    noise = noise * 1664525 + 1013904223;
    gather[i] = (int32_t)noise * 0x1p-31f - 0.7f * older + 1.4f * last;
    older = last;
    last = gather[i];
  }
  job_credit(checksum(gather, fold));
  ipc_send(requests, 1, &(struct request){segment, job.rank, slot, fold}, sizeof(struct request));
  return gather;
}

/* Takes whichever gather is ready, and returns its slot. */
static int collect(float* const* slots, int replies) {
  struct request reply;
  ipc_receive(replies, 1 + job.rank, &reply, sizeof reply);
  const float* gather = slots[reply.slot];
  job_debit(checksum(gather, reply.fold));
  if (!(correlation(gather, 1) < 0.3f * correlation(gather, 0)))
    job_fail("wrong answer: a trace still rings");
  job_must(shmdt(gather), "shmdt");
  job_must(shmctl(reply.segment, IPC_RMID, NULL), "shmctl");
  return reply.slot;
}

static void run_flow(int64_t gathers, int requests, int replies) {
  float* slots[UNDER_WAY] = {0};
  int used = 0;
  for (int64_t number = job.rank; number < gathers; number += flows) {
    const int slot = used < UNDER_WAY ? used++ : collect(slots, replies);
    slots[slot] = submit(number, slot, requests);
  }
  while (used-- > 0) collect(slots, replies);
}

static void count_floor(int64_t gathers) {
  const double servers = job.ranks - flows;
  for (int64_t number = 0; number < gathers; number++) {
    const double bytes = fold_of(number) * samples * sizeof(float) / servers;
    for (int server = flows; server < job.ranks; server++) {
      floor_bytes(job_node_of(number % flows), job_node_of(server), bytes);
      floor_bytes(job_node_of(server), job_node_of(number % flows), bytes);
    }
  }
  /* A server gets the request, attaches, reads, detaches and answers. */
  floor_trips(5 * gathers / servers);
}

void rank_main(void) {
  job_need_ranks(2);
  flows = (job.ranks + 3) / 4;
  samples = job_draw(1800, 2200);
  lags = job_draw(125, 150);
  most_fold = job_sized(job_draw(220, 260), 6);
  const int64_t gathers = job_lengthened(240, UNDER_WAY + 2) * flows;
  const int requests = ipc_queue(), replies = ipc_queue(), finished = ipc_semaphores(1);

  job_begin();
  if (job.rank < flows) {
    run_flow(gathers, requests, replies);
    ipc_change(finished, 0, 1);
  } else {
    serve(requests, replies);
  }
  if (job.rank == 0) {
    ipc_change(finished, 0, -flows);
    for (int server = flows; server < job.ranks; server++) {
      ipc_send(requests, 1, &(struct request){NO_MORE}, sizeof(struct request));
    }
  }
  job_end(gathers);

  if (job.rank == 0) count_floor(gathers);
}
