#include "ipc.h"

#include <err.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <unistd.h>

#include "handlers.h"

enum { kMode = 0600, kPollMicroseconds = 20000, kMostPolls = 3000 };
static const size_t kTextBytes = sizeof(((Message*)NULL)->order);

typedef union {
  unsigned short* array;
  struct semid_ds* status;
} SemArgument;

static int check(int result, const char* call) {
  if (result == -1) err(1, "%s", call);
  return result;
}

// The winner of the race sets the values. Its semop then sets sem_otime, for which the losers wait.
static int open_locks(key_t key, int tiles) {
  int id = semget(key, tiles, IPC_CREAT | IPC_EXCL | kMode);
  if (id != -1) {
    unsigned short* values = allocate(tiles, sizeof *values);
    for (int i = 1; i < tiles; i++) values[i] = 1;
    check(semctl(id, 0, SETALL, (SemArgument){.array = values}), "semctl SETALL");
    check(semop(id, &(struct sembuf){.sem_num = 0, .sem_op = 1}, 1), "semop");
    free(values);
    return id;
  }
  if (errno != EEXIST) err(1, "semget");
  id = check(semget(key, tiles, kMode), "semget");
  for (int i = 0; i < kMostPolls; i++) {
    struct semid_ds status = {0};
    check(semctl(id, 0, IPC_STAT, (SemArgument){.status = &status}), "semctl IPC_STAT");
    if (status.sem_otime != 0) return id;
    usleep(kPollMicroseconds);
  }
  errx(1, "the creator of the tile locks never initialised them");
}

static int open_segment(key_t key, size_t bytes) {
  int id = shmget(key, bytes, IPC_CREAT | kMode);
  if (id == -1 && errno == EINVAL) errx(1, "segment %#x exists, made with other sizes", key);
  return check(id, "shmget");
}

static void* attach(int id) {
  void* address = shmat(id, NULL, 0);
  if (address == (void*)-1) err(1, "shmat");
  return address;
}

Shared open_shared(const Job* job) {
  Shared shared;
  shared.reports = check(msgget(job->key, IPC_CREAT | kMode), "msgget");
  shared.orders = check(msgget(job->key + 1, IPC_CREAT | kMode), "msgget");
  shared.locks = open_locks(job->key + 2, job->width / kTileColumns);
  shared.model_id = open_segment(job->key + 3, model_bytes(job));
  shared.image_id = open_segment(job->key + 4, image_bytes(job));
  shared.model = attach(shared.model_id);
  shared.image = attach(shared.image_id);
  return shared;
}

void remove_shared(const Shared* shared) {
  // This runs at exit, so it only warns.
  if (msgctl(shared->reports, IPC_RMID, NULL) == -1) warn("removing the report queue");
  if (msgctl(shared->orders, IPC_RMID, NULL) == -1) warn("removing the order queue");
  if (semctl(shared->locks, 0, IPC_RMID) == -1) warn("removing the locks");
  if (shmctl(shared->model_id, IPC_RMID, NULL) == -1) warn("removing the model");
  if (shmctl(shared->image_id, IPC_RMID, NULL) == -1) warn("removing the image");
}

void send_message(int queue, const Message* message) {
  while (msgsnd(queue, message, kTextBytes, 0) == -1) {
    if (errno != EINTR) err(1, "msgsnd");
  }
}

Message receive_message(int queue, long type) {
  Message message;
  while (msgrcv(queue, &message, kTextBytes, type, 0) == -1) {
    if (errno != EINTR) err(1, "msgrcv");
  }
  handlers_feed_watchdog();
  return message;
}

void change_locks(const Shared* shared, int first_tile, short change) {
  struct sembuf operations[kTilesLockedTogether];
  for (int i = 0; i < kTilesLockedTogether; i++) {
    operations[i] = (struct sembuf){.sem_num = first_tile + i, .sem_op = change, .sem_flg = SEM_UNDO};
  }
  while (semop(shared->locks, operations, kTilesLockedTogether) == -1) {
    if (errno != EINTR) err(1, "semop");
  }
}
