/* A job's start: one rank makes 2,000 sets and 300 queues, and then every rank opens them all. */
#include <sys/msg.h>
#include <sys/sem.h>

#include "ipc.h"
#include "job.h"
#include "rows.h"

enum { SETS = 2000, QUEUES = 300, SEMAPHORES = 8 };

static int objects, sets, next, ids[SETS + QUEUES];
static bool keyed = true;

static int get(int index, int flags) {
  const int key = keyed ? ipc_spare_key(index) : IPC_PRIVATE;
  return job_must(index < sets ? semget(key, SEMAPHORES, flags) : msgget(key, flags), "get");
}

static void create(void) {
  ids[next] = get(next, IPC_CREAT | IPC_EXCL | 0600);
  next++;
}

static void set_up(void) {
  static unsigned short ones[SEMAPHORES] = {1, 1, 1, 1, 1, 1, 1, 1};
  create();
  if (next <= sets) job_must(semctl(ids[next - 1], 0, SETALL, ones), "semctl");
}

static void open_next(void) {
  job_debit(job_hash(next, get(next, 0)));
  next++;
}

static void count_objects(void) {
  const int most = SETS + QUEUES, asked = job_lengthened(most, 2);
  objects = asked < most ? asked : most;
  sets = objects * SETS / most;
}

/* All the ranks share the work, which a lone one would take longer over than the row itself. */
static void remove_objects(void) {
  for (int i = keyed ? job.rank : 0; i < objects && (keyed || job.rank == 0); i += keyed ? job.ranks : 1) {
    const int id = keyed ? get(i, 0) : ids[i];
    job_must(i < sets ? semctl(id, 0, IPC_RMID) : msgctl(id, IPC_RMID, NULL), "IPC_RMID");
  }
}

static void make_objects(void (*step)(void)) {
  count_objects();
  job_begin();
  if (job.rank == 0) time_counted(step, objects);
  job_end(objects);
  remove_objects();
}

void row_create(void) { make_objects(create); }
void row_set_up(void) { make_objects(set_up); }

void row_create_private(void) {
  keyed = false;
  row_create();
}

void row_open(void) {
  count_objects();
  for (int i = job.rank; i < objects; i += job.ranks) {
    job_credit(job.ranks * job_hash(i, get(i, IPC_CREAT | IPC_EXCL | 0600)));
  }
  job_begin();
  if (job.rank == 0) time_counted(open_next, objects);
  while (next < objects) open_next();
  job_end(objects);
  remove_objects();
}
