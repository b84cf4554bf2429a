// late-waker silent|signal|late-signal|late-broadcast WAITERS [sandboxed]: prints how many timed waits on a
// condition in a segment did not time out, in each of three rounds. A late signal changes the condition but
// wakes nobody, like another node's whose wake-up is still on its way.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kMostWaiters = 3, kRounds = 3 };

static pthread_cond_t* condition;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long start_ms, step_ms = 20;
static int waiters, waiting, woken, is_spoiled;

static long now_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

// Each wait has a step of its own in which to end. If the machine is too slow for that, the round is spoiled.
static void* wait_once(void* id) {
  *(_Atomic pid_t*)id = (pid_t)syscall(SYS_gettid);
  pthread_mutex_lock(&mutex);
  const int place = ++waiting;
  const long end = start_ms + (place + 1) * step_ms;
  const struct timespec deadline = {end / 1000, end % 1000 * 1000000};
#if __GLIBC_PREREQ(2, 30)
  if (place == kMostWaiters)
    woken += pthread_cond_clockwait(condition, &mutex, CLOCK_REALTIME, &deadline) == 0;
  else
#endif
    woken += pthread_cond_timedwait(condition, &mutex, &deadline) == 0;
  is_spoiled |= now_ms() >= end + step_ms;
  pthread_mutex_unlock(&mutex);
  return NULL;
}

static void signal_late(int (*signal)(pthread_cond_t*)) {
  pthread_cond_t copy;
  memcpy(&copy, condition, sizeof copy);
  signal(&copy);
  memcpy(condition, &copy, sizeof copy);
}

static int is_asleep(pid_t thread) {
  char path[64];
  unsigned long call = 0, word = 0;
  snprintf(path, sizeof path, "/proc/self/task/%d/syscall", thread);
  FILE* file = fopen(path, "r");
  if (file == NULL) return 0;
  const int fields = fscanf(file, "%lu %lx", &call, &word);
  fclose(file);
  return fields == 2 && call == SYS_futex && word % 4096 < sizeof *condition;  // perhaps in its view
}

static void run_round(const char* how) {
  pthread_t threads[kMostWaiters];
  _Atomic pid_t ids[kMostWaiters] = {0};
  waiting = woken = is_spoiled = 0;
  start_ms = now_ms();
  for (int i = 0; i < waiters; ++i) {
    pthread_create(&threads[i], NULL, wait_once, &ids[i]);
    while (!is_asleep(ids[i]) && now_ms() < start_ms + step_ms) usleep(100);
  }
  pthread_mutex_lock(&mutex);
  is_spoiled |= now_ms() >= start_ms + step_ms;
  if (!is_spoiled && strcmp(how, "signal") == 0) pthread_cond_signal(condition);
  if (!is_spoiled && strcmp(how, "late-signal") == 0) signal_late(pthread_cond_signal);
  if (!is_spoiled && strcmp(how, "late-broadcast") == 0) signal_late(pthread_cond_broadcast);
  pthread_mutex_unlock(&mutex);
  for (int i = 0; i < waiters; ++i) pthread_join(threads[i], NULL);
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  waiters = (int)strtol(argv[2], NULL, 10);
  const int id = shmget(IPC_PRIVATE, sizeof *condition, 0600);
  condition = shmat(id, NULL, 0);
  shmctl(id, IPC_RMID, NULL);
  pthread_condattr_t shared;
  pthread_condattr_init(&shared);
  pthread_condattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_cond_init(condition, &shared);
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  if (argc > 3 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow}) != 0) return 1;
  for (int round = 0; round < kRounds; ++round) {
    for (run_round(argv[1]); is_spoiled; run_round(argv[1])) step_ms *= 2;
    printf("%d\n", woken);
  }
  return 0;
}
