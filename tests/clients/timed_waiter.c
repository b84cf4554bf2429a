// timed-waiter make, or timed-waiter wait|free SEGMENT START_MS: in each round a lock is freed just before
// the deadline of its waiter. Prints the rounds that timed out, or those that were freed in time.

#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>

enum { kRounds = 48, kRoundUs = 15000 };

struct Locks {
  _Alignas(4096) sem_t semaphore;
  pthread_mutex_t mutex;
};

static struct timespec at(long microseconds) {
  return (struct timespec){microseconds / 1000000, microseconds % 1000000 * 1000};
}

static int make(void) {
  const int id = shmget(IPC_PRIVATE, kRounds * sizeof(struct Locks), 0600);
  struct Locks* locks = shmat(id, NULL, 0);
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  for (int round = 0; round < kRounds; ++round) {
    sem_init(&locks[round].semaphore, 1, 0);
    pthread_mutex_init(&locks[round].mutex, &shared);
    pthread_mutex_lock(&locks[round].mutex);
  }
  return printf("%d\n", id) < 0;
}

static void sleep_until(long microseconds) {
  const struct timespec time = at(microseconds);
  clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &time, NULL);
}

static void* idle(void* unused) {
  pause();
  return unused;
}

static int times_out(struct Locks* locks, int round, long microseconds) {
  const struct timespec deadline = at(microseconds);
  sleep_until(microseconds - 10000);
  if (round % 4 == 0) return sem_timedwait(&locks->semaphore, &deadline);
  if (round % 4 == 1) return pthread_mutex_timedlock(&locks->mutex, &deadline);
  if (round % 4 == 2) return sem_clockwait(&locks->semaphore, CLOCK_REALTIME, &deadline);
  return pthread_mutex_clocklock(&locks->mutex, CLOCK_REALTIME, &deadline);
}

static int frees_in_time(struct Locks* locks, int round, long deadline) {
  sleep_until(deadline - 1000 - 150L * round);
  round % 2 == 0 ? sem_post(&locks->semaphore) : pthread_mutex_unlock(&locks->mutex);
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000 < deadline;
}

int main(int argc, char** argv) {
  if (argc != 4) return make();
  struct Locks* locks = shmat((int)strtol(argv[2], NULL, 10), NULL, 0);
  const int waits = strcmp(argv[1], "wait") == 0;
  pthread_t thread;
  for (int i = 0; waits && i < 200; ++i)
    pthread_create(&thread, NULL, idle, NULL);  // they slow the agent's search
  for (int round = 0; round < kRounds; ++round) {
    const long deadline = strtol(argv[3], NULL, 10) * 1000 + (long)round * kRoundUs;
    if ((waits ? times_out : frees_in_time)(&locks[round], round, deadline)) printf("%d\n", round);
  }
  return 0;
}
