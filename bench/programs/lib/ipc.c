#include "ipc.h"

#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include "job.h"
#include "team.h"

enum { MOST_OBJECTS = 4096, TEAM_OBJECTS = 2, FAN_IN = 48, CREATE = IPC_CREAT | 0600 };
enum kind { SEGMENT, SET, QUEUE };

struct message {
  long type;
  char body[256];
};

static struct {
  enum kind kind;
  int id;
} objects[MOST_OBJECTS];
static int object_count, first_key, team_queue, team_gates, team_round;

static int next_key(void) { return first_key + object_count; }

static int remember(enum kind kind, int id) {
  if (object_count == MOST_OBJECTS) job_fail("too many objects");
  objects[object_count].kind = kind;
  return objects[object_count++].id = id;
}

int ipc_segment(size_t bytes) {
  return remember(SEGMENT, job_must(shmget(next_key(), bytes, CREATE), "shmget"));
}
int ipc_semaphores(int count) { return remember(SET, job_must(semget(next_key(), count, CREATE), "semget")); }
int ipc_queue(void) { return remember(QUEUE, job_must(msgget(next_key(), CREATE), "msgget")); }
void* ipc_attach(int segment) { return (void*)job_must((long)shmat(segment, NULL, 0), "shmat"); }
void* ipc_memory(size_t bytes) { return ipc_attach(ipc_segment(bytes)); }

int ipc_spare_key(int index) { return first_key + MOST_OBJECTS + index; }

static void remove_object(int index) {
  const int id = objects[index].id;
  const enum kind kind = objects[index].kind;
  if (kind == SEGMENT) job_must(shmctl(id, IPC_RMID, NULL), "shmctl");
  if (kind == SET) job_must(semctl(id, 0, IPC_RMID), "semctl");
  if (kind == QUEUE) job_must(msgctl(id, IPC_RMID, NULL), "msgctl");
}

void ipc_renew(void) {
  for (int i = TEAM_OBJECTS; i < object_count; i++) {
    if (objects[i].kind == SEGMENT) continue;
    remove_object(i);
    const int key = first_key + i;
    objects[i].id = job_must(objects[i].kind == SET ? semget(key, 1, CREATE) : msgget(key, CREATE), "get");
  }
}

static void operate(int set, int index, int change, int flags) {
  job_must(semop(set, &(struct sembuf){index, change, flags}, 1), "semop");
}

void ipc_change(int set, int index, int change) { operate(set, index, change, 0); }
void ipc_lock(int set, int index) { operate(set, index, -1, SEM_UNDO); }
void ipc_unlock(int set, int index) { operate(set, index, 1, SEM_UNDO); }

void ipc_send(int queue, long type, const void* body, size_t bytes) {
  struct message message = {type};
  if (bytes > sizeof message.body) job_fail("a message of %zu bytes is too long", bytes);
  memcpy(message.body, body, bytes);
  job_must(msgsnd(queue, &message, bytes, 0), "msgsnd");
}

void ipc_receive(int queue, long type, void* body, size_t bytes) {
  struct message message;
  const size_t got = job_must(msgrcv(queue, &message, sizeof message.body, type, 0), "msgrcv");
  if (got != bytes) job_fail("a message has %zu bytes, not %zu", got, bytes);
  memcpy(body, message.body, bytes);
}

/* Two gates take turns, so that a fast rank cannot use a slow one's pass. */
static void pass_gate(int set, long round) {
  if (job.ranks > 1) ipc_change(set, round % 2, job.rank == 0 ? job.ranks - 1 : -1);
}

void ipc_barrier(int set, long round) {
  ipc_change(set, 2, job.rank == 0 ? 1 - job.ranks : 1);
  pass_gate(set, round);
}

void team_prepare(struct team_address address) { first_key = address.key; }

void team_join(void) {
  team_queue = ipc_queue();
  team_gates = ipc_semaphores(2);
}

/* Through a tree, since the meeting that ends a run is timed with it. A type names the receiver. */
uint64_t team_gather(uint64_t value) {
  const int first_child = job.rank * FAN_IN + 1;
  for (int child = first_child; child < first_child + FAN_IN && child < job.ranks; child++) {
    uint64_t theirs;
    ipc_receive(team_queue, 1 + job.rank, &theirs, sizeof theirs);
    value += theirs;
  }
  if (job.rank != 0) ipc_send(team_queue, 1 + (job.rank - 1) / FAN_IN, &value, sizeof value);
  return value;
}

void team_release(void) { pass_gate(team_gates, team_round++); }

void team_remove(void) {
  for (int i = 0; i < object_count; i++) remove_object(i);
}
