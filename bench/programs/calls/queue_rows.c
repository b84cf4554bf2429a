/* A master with its workers, a server behind a full queue, and a client of an idle server. */
#include <sys/msg.h>

#include "ipc.h"
#include "job.h"
#include "rows.h"

struct message {
  long type;
  struct {
    int64_t rank, number;
    char filling[112];
  } body;
};

static int requests, replies;
static int64_t* next_number; /* That a server expects of each rank. */
static int64_t sent;

static bool put(int queue, long type, int64_t rank, int64_t number) {
  const struct message message = {type, {rank, number}};
  return goes_on(msgsnd(queue, &message, sizeof message.body, 0), "msgsnd");
}

static bool take(int queue, long type, struct message* message) {
  return goes_on(msgrcv(queue, message, sizeof message->body, type, 0), "msgrcv");
}

static bool take_request(struct message* request) {
  if (!take(requests, 0, request)) return false;
  if (request->body.number != next_number[request->body.rank]++) job_fail("wrong answer: out of order");
  return true;
}

static bool serve(void) {
  struct message request;
  return take_request(&request) && put(replies, 1 + request.body.rank, job.rank, request.body.number);
}

static bool ask(void) {
  struct message reply;
  if (!put(requests, 1, job.rank, sent) || !take(replies, 1 + job.rank, &reply)) return false;
  if (reply.body.number != sent++) job_fail("wrong answer: another request's reply");
  return true;
}

static void serve_step(void) { serve(); }
static void ask_step(void) { ask(); }
static void take_step(void) { take_request(&(struct message){0}); }
static bool fill(void) { return put(requests, 1, job.rank, sent++); }

static void play(void (*step)(void), bool (*other_step)(void)) {
  requests = ipc_queue();
  if (step != take_step) replies = ipc_queue();
  next_number = job_allocate(job.ranks * sizeof *next_number);
  job_begin();
  if (job.rank == 0) time_steady(step, 1);
  while (job.rank != 0 && other_step && other_step()) continue;
  job_end(1);
}

void row_master(void) { play(serve_step, ask); }
void row_full_queue(void) { play(take_step, fill); }
void row_request(void) { play(ask_step, job.rank == job.ranks - 1 ? serve : NULL); }
