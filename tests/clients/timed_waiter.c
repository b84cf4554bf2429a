// timed-waiter make, or timed-waiter wait|free SEGMENT START_MS lock|rwlock|condition: in each round
// a lock is freed just before the deadline of its waiter. Prints the rounds that timed out, or those that
// were freed in time.

#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>
#include <time.h>
#include <unistd.h>

#ifdef WITH_OLDER_VERSIONS  // as if built on glibc 2.30 to 2.33
#define OLDER(name, version) __asm__(".symver " #name ", " #name "@GLIBC_" version)
OLDER(sem_timedwait, "2.2.5");
OLDER(sem_clockwait, "2.30");
OLDER(pthread_mutex_timedlock, "2.2.5");
OLDER(pthread_mutex_clocklock, "2.30");
#endif

enum { kRounds = 48, kRoundUs = 15000 };

struct Locks {
  _Alignas(4096) sem_t semaphore;
  pthread_mutex_t mutex;
  pthread_rwlock_t rwlock;
  pthread_mutex_t guard;  // of these two
  pthread_cond_t condition;
  int has_waiter;
};

static enum { kLock, kRwlock, kCondition } kind;

static struct timespec at(long microseconds) {
  return (struct timespec){microseconds / 1000000, microseconds % 1000000 * 1000};
}

static int make(void) {
  const int id = shmget(IPC_PRIVATE, kRounds * sizeof(struct Locks), 0600);
  struct Locks* locks = shmat(id, NULL, 0);
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_rwlockattr_t shared_rwlock;
  pthread_rwlockattr_init(&shared_rwlock);
  pthread_rwlockattr_setpshared(&shared_rwlock, PTHREAD_PROCESS_SHARED);
  pthread_condattr_t shared_condition;
  pthread_condattr_init(&shared_condition);
  pthread_condattr_setpshared(&shared_condition, PTHREAD_PROCESS_SHARED);
  for (int round = 0; round < kRounds; ++round) {
    pthread_rwlock_init(&locks[round].rwlock, &shared_rwlock);
    pthread_mutex_init(&locks[round].guard, &shared);
    pthread_cond_init(&locks[round].condition, &shared_condition);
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

static int rwlock_times_out(pthread_rwlock_t* rwlock, int round, const struct timespec* deadline) {
  if (round % 4 == 0) return pthread_rwlock_timedwrlock(rwlock, deadline);
  if (round % 4 == 1) return pthread_rwlock_timedrdlock(rwlock, deadline);
  if (round % 4 == 2) return pthread_rwlock_clockwrlock(rwlock, CLOCK_REALTIME, deadline);
  return pthread_rwlock_clockrdlock(rwlock, CLOCK_REALTIME, deadline);
}

static int condition_times_out(struct Locks* locks, const struct timespec* deadline) {
  pthread_mutex_lock(&locks->guard);
  locks->has_waiter = 1;
  const int error = pthread_cond_timedwait(&locks->condition, &locks->guard, deadline);
  pthread_mutex_unlock(&locks->guard);
  return error;
}

static int signal_waiter(struct Locks* locks) {
  pthread_mutex_lock(&locks->guard);
  const int has_waiter = locks->has_waiter;
  pthread_cond_signal(&locks->condition);
  pthread_mutex_unlock(&locks->guard);
  return has_waiter;
}

static int times_out(struct Locks* locks, int round, long microseconds) {
  const struct timespec deadline = at(microseconds);
  sleep_until(microseconds - 10000);
  if (kind == kRwlock) return rwlock_times_out(&locks->rwlock, round, &deadline);
  if (kind == kCondition) return condition_times_out(locks, &deadline);
  if (round % 4 == 0) return sem_timedwait(&locks->semaphore, &deadline);
  if (round % 4 == 1) return pthread_mutex_timedlock(&locks->mutex, &deadline);
  if (round % 4 == 2) return sem_clockwait(&locks->semaphore, CLOCK_REALTIME, &deadline);
  return pthread_mutex_clocklock(&locks->mutex, CLOCK_REALTIME, &deadline);
}

static int frees_in_time(struct Locks* locks, int round, long deadline) {
  sleep_until(deadline - (1000 + 150L * round));
  if (kind == kLock) round % 2 == 0 ? sem_post(&locks->semaphore) : pthread_mutex_unlock(&locks->mutex);
  if (kind == kRwlock) pthread_rwlock_unlock(&locks->rwlock);
  if (kind == kCondition && !signal_waiter(locks)) return 0;
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000 < deadline;
}

int main(int argc, char** argv) {
  if (argc != 5) return make();
  struct Locks* locks = shmat((int)strtol(argv[2], NULL, 10), NULL, 0);
  const int waits = strcmp(argv[1], "wait") == 0;
  kind = strcmp(argv[4], "lock") == 0 ? kLock : strcmp(argv[4], "rwlock") == 0 ? kRwlock : kCondition;
  int is_skipped[kRounds] = {0};  // its waiter came first
  for (int round = 0; kind == kRwlock && !waits && round < kRounds; ++round)
    is_skipped[round] = pthread_rwlock_trywrlock(&locks[round].rwlock);
  pthread_t thread;
  for (int i = 0; waits && i < 200; ++i)
    pthread_create(&thread, NULL, idle, NULL);  // they slow the agent's search
  for (int round = 0; round < kRounds; ++round) {
    const long deadline = strtol(argv[3], NULL, 10) * 1000 + (long)round * kRoundUs;
    if (is_skipped[round]) continue;
    if ((waits ? times_out : frees_in_time)(&locks[round], round, deadline)) printf("%d\n", round);
  }
  return 0;
}
