/* What Fortran cannot say: System V calls, processes and signals. shared.f90 has the interfaces. */
#include <err.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <unistd.h>

#include "handlers.h"

enum { SEGMENTS = 3, QUEUES = 2, MOST_ENDED = 4096 };

struct message {
  long type;
  int words[3];
};

static int flags, segments[SEGMENTS] = {-1, -1, -1}, queues[QUEUES] = {-1, -1}, locks = -1;
static volatile pid_t ended[MOST_ENDED];
static volatile sig_atomic_t ends, ends_taken, ticks;

static long must(long result, const char* call) {
  if (result == -1) err(1, "%s", call);
  return result;
}

static key_t key(int letter) { return must(ftok(".", letter), "ftok"); }

/* A worker that waits for an order ends when the queue goes. */
void sv_remove(void) {
  for (int i = 0; i < QUEUES; i++) msgctl(queues[i], IPC_RMID, NULL);
  for (int i = 0; i < SEGMENTS; i++) shmctl(segments[i], IPC_RMID, NULL);
  semctl(locks, 0, IPC_RMID);
}

static void note_end(pid_t child, int status) {
  (void)status;
  ended[ends++ % MOST_ENDED] = child;
}

/* The master's watchdog. It also ends a msgrcv that began just after a child's end. */
static void tick(int number) {
  (void)number;
  ticks++;
  alarm(1);
}

void sv_begin_master(void) {
  flags = IPC_CREAT | IPC_EXCL | 0600;
  handlers_install(sv_remove);
  handlers_reap(note_end);
  signal(SIGALRM, tick);
  alarm(1);
}

void sv_begin_worker(void) { handlers_install(NULL); }

void* sv_segment(int index, size_t bytes) {
  segments[index] = must(shmget(key('S' + index), bytes, flags), "shmget");
  return (void*)must((long)shmat(segments[index], NULL, 0), "shmat");
}

void sv_open(int lock_count) {
  for (int i = 0; i < QUEUES; i++) queues[i] = must(msgget(key('Q' + i), flags), "msgget");
  locks = must(semget(key('L'), lock_count, flags), "semget");
  for (int i = 0; flags && i < lock_count; i++) must(semctl(locks, i, SETVAL, 1), "semctl");
}

void sv_semop(int index, int change) {
  while (semop(locks, &(struct sembuf){index, change, SEM_UNDO}, 1) == -1) {
    if (errno != EINTR) err(1, "semop");
  }
}

void sv_send(int queue, int type, const int* words) {
  struct message message = {type};
  memcpy(message.words, words, sizeof message.words);
  while (msgsnd(queues[queue], &message, sizeof message.words, 0) == -1) {
    if (errno != EINTR) err(1, "msgsnd");
  }
}

/* Returns 0 if a signal came first, or if there is no message and it may not wait. */
int sv_receive(int queue, int type, int* words, int waits) {
  struct message message;
  if (msgrcv(queues[queue], &message, sizeof message.words, type, waits ? 0 : IPC_NOWAIT) == -1) {
    if (errno != EINTR && errno != ENOMSG) err(1, "msgrcv");
    return 0;
  }
  memcpy(words, message.words, sizeof message.words);
  return 1;
}

int sv_spawn(const char* program, int slot) {
  const pid_t child = must(fork(), "fork");
  if (child != 0) return child;
  char number[16];
  snprintf(number, sizeof number, "%d", slot);
  execlp(program, program, number, (char*)NULL);
  warn("%s", program);
  _exit(127);
}

/* The next child that has been reaped, or 0. */
int sv_next_ended(void) { return ends_taken < ends ? ended[ends_taken++ % MOST_ENDED] : 0; }

int sv_ticks(void) { return ticks; }

double sv_clock(void) {
  struct timeval now;
  gettimeofday(&now, NULL);
  return now.tv_sec + now.tv_usec / 1e6;
}
