#include "harness/ipc.h"

Message received;
static int counted_sleepers;

int remove_set(int id) { return semctl(id, 0, IPC_RMID); }
int remove_queue(int id) { return msgctl(id, IPC_RMID, NULL); }
int remove_segment(int id) { return shmctl(id, IPC_RMID, NULL); }

int get_set(key_t name, int count, int flags) { return remove_later(remove_set, semget(name, count, flags)); }
int get_queue(key_t name, int flags) { return remove_later(remove_queue, msgget(name, flags)); }
int get_segment(key_t name, size_t size, int flags) {
  return remove_later(remove_segment, shmget(name, size, flags));
}

int new_set(int count) { return OK(AT(0, get_set(IPC_PRIVATE, count, 0666))); }
int new_queue(void) { return OK(AT(0, get_queue(IPC_PRIVATE, 0666))); }
int new_segment(size_t size) { return OK(AT(0, get_segment(IPC_PRIVATE, size, 0666))); }

static int removed(int (*remove)(int), int id) {
  OK(AT(1, remove(id)));
  return id;
}

int dead_set(void) { return removed(remove_set, new_set(1)); }
int dead_queue(void) { return removed(remove_queue, new_queue()); }
int dead_segment(void) { return removed(remove_segment, new_segment(1)); }

struct semid_ds stat_set(int id) {
  struct semid_ds status;
  EQ(semctl(id, 0, IPC_STAT, &status), 0);
  return status;
}

struct msqid_ds stat_queue(int id) {
  struct msqid_ds status;
  EQ(msgctl(id, IPC_STAT, &status), 0);
  return status;
}

struct shmid_ds stat_segment(int id) {
  struct shmid_ds status;
  EQ(shmctl(id, IPC_STAT, &status), 0);
  return status;
}

int value(int id, int number) { return semctl(id, number, GETVAL); }
int set_value(int id, int number, int new_value) { return semctl(id, number, SETVAL, new_value); }

int sleepers(int id) {
  int total = 0;
  for (int i = (int)stat_set(id).sem_nsems - 1; i >= 0; i--) {
    total += OK(semctl(id, i, GETNCNT)) + OK(semctl(id, i, GETZCNT));
  }
  return total;
}

void count_sleepers(int id) { counted_sleepers = AT(0, sleepers(id)); }

Task await_one_more_sleeper(Task task, int id) {
  ON((task.party + 1) % kParties) {
    while (sleepers(id) != counted_sleepers + 1) usleep(200);
  }
  return task;
}

static char pattern(long type, size_t offset) {
  return (char)((size_t)type * 31 + offset * 7 + offset / 256);
}

int send_message(int id, long type, size_t size, int flags) {
  Message message = {.type = type};
  for (size_t i = 0; i < size && i < sizeof message.text; i++) message.text[i] = pattern(type, i);
  return msgsnd(id, &message, size, flags);
}

long receive(int id, long type, size_t room, int flags) {
  long size = msgrcv(id, &received, room, type, flags);
  for (long i = 0; i < size; i++) EQ(received.text[i], pattern(received.type, i));
  return size;
}

long receive_type(int id, long type, int flags) {
  return receive(id, type, kMaxText, flags) < 0 ? -1 : received.type;
}

int set_capacity(int id, unsigned long bytes) {
  struct msqid_ds status = stat_queue(id);
  status.msg_qbytes = bytes;
  return msgctl(id, IPC_SET, &status);
}

char* attach(int id, int flags) { return (char*)OK(shmat(id, NULL, flags)); }
long attachments(int id) { return (long)stat_segment(id).shm_nattch; }
int load(const char* address) { return *(const volatile unsigned char*)address; }
int store(char* address, int byte) { return *(volatile unsigned char*)address = byte; }

bool recent(time_t stamp) { return labs(time(NULL) - stamp) < 120; }

void await_second_after(time_t stamp) {
  while (time(NULL) <= stamp) usleep(10000);
}

int fork_and_wait(void) {
  pid_t child = OK(fork());
  if (child == 0) _exit(0);
  return waitpid(child, NULL, 0);
}
