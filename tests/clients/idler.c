// idler make[-huge], or idler wait|read|free SEGMENT [chroot|filter|interrupt]. The segment has a page for
// each kind of wait, with a datum beside its lock. `wait` has a thread sleep on each, and prints how many
// were woken.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kSemaphore, kMutex, kCondition, kBarrier, kRwlock, kTimedMutex, kTimedSemaphore, kKinds };

static struct {
  _Alignas(4096) sem_t semaphore;
  pthread_mutex_t mutex;
  pthread_cond_t condition;
  int capacity;  // 128, which a semaphore has this far beyond its word
  pthread_barrier_t barrier;
  pthread_rwlock_t rwlock;
  int datum;
}* pages;

static const char* jail = "";
static _Atomic int woken, ended;

static int make(size_t size) {
  const int id = shmget(IPC_PRIVATE, size, 0600);
  pages = shmat(id, NULL, 0);
  pthread_mutexattr_t mutex;
  pthread_condattr_t condition;
  pthread_barrierattr_t barrier;
  pthread_rwlockattr_t rwlock;
  pthread_mutexattr_init(&mutex);
  pthread_condattr_init(&condition);
  pthread_barrierattr_init(&barrier);
  pthread_rwlockattr_init(&rwlock);
  pthread_mutexattr_setpshared(&mutex, PTHREAD_PROCESS_SHARED);
  pthread_condattr_setpshared(&condition, PTHREAD_PROCESS_SHARED);
  pthread_barrierattr_setpshared(&barrier, PTHREAD_PROCESS_SHARED);
  pthread_rwlockattr_setpshared(&rwlock, PTHREAD_PROCESS_SHARED);
  for (int kind = 0; kind < kKinds; ++kind) {
    sem_init(&pages[kind].semaphore, 1, 0);
    pthread_mutex_init(&pages[kind].mutex, &mutex);
    pthread_cond_init(&pages[kind].condition, &condition);
    pages[kind].capacity = 128;
    pthread_barrier_init(&pages[kind].barrier, &barrier, 2);
    pthread_rwlock_init(&pages[kind].rwlock, &rwlock);
    if (kind != kCondition) pthread_mutex_lock(&pages[kind].mutex);
    pthread_rwlock_rdlock(&pages[kind].rwlock);
    pages[kind].datum = 7;
  }
  return shmdt(pages) != 0 || printf("%d\n", id) < 0;
}

// From here on, the thread may only wait and return from handlers.
static void enter_sandbox(void) {
  struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_futex, 3, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_restart_syscall, 2, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_rt_sigreturn, 1, 0),
                               BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_pause, 0, 1),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
                               BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP)};
  const struct sock_fprog filter = {sizeof code / sizeof *code, code};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) abort();
}

static int wait_for(long kind) {
  const struct timespec late = {.tv_sec = 1L << 32};
  switch (kind) {
    case kSemaphore:
      return sem_wait(&pages[kind].semaphore);
    case kMutex:
      return pthread_mutex_lock(&pages[kind].mutex);
    case kCondition:
      pthread_mutex_lock(&pages[kind].mutex);
      return pthread_cond_wait(&pages[kind].condition, &pages[kind].mutex);
    case kBarrier:
      return pthread_barrier_wait(&pages[kind].barrier) > 0;
    case kRwlock:
      return pthread_rwlock_wrlock(&pages[kind].rwlock);
    case kTimedSemaphore:
      return sem_timedwait(&pages[kind].semaphore, &late);
    default:
      return pthread_mutex_timedlock(&pages[kind].mutex, &late);
  }
}

static void* sleep_on(void* kind) {
  if (strcmp(jail, "filter") == 0) enter_sandbox();
  woken += wait_for((long)kind) == 0;
  ++ended;
  while (pause() < 0) {
  }
  return NULL;
}

static void on_signal(int number) { (void)number; }

static int wait_for_all(void) {
  if (strcmp(jail, "chroot") == 0 && chroot(".") != 0) return 1;
  // The kernel ends a timed wait after any handler. With `interrupt` it ends all, and only semaphores are
  // spared.
  const int interrupts = strcmp(jail, "interrupt") == 0;
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = interrupts ? 0 : SA_RESTART},
            NULL);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  for (long kind = 0; kind < kKinds; ++kind) {
    const int is_spared = kind == kTimedSemaphore || kind == (interrupts ? kSemaphore : kTimedMutex);
    pthread_sigmask(is_spared ? SIG_BLOCK : SIG_UNBLOCK, &signals, NULL);
    pthread_create(&(pthread_t){0}, NULL, sleep_on, (void*)kind);
  }
  while (ended < kKinds) usleep(10000);
  return printf("%d\n", woken) < 0;
}

int main(int argc, char** argv) {
  if (argc < 3) return make(strcmp(argv[1], "make-huge") == 0 ? 65UL << 30 : 16UL << 20);
  pages = shmat((int)strtol(argv[2], NULL, 10), NULL, 0);
  if (argc > 3) jail = argv[3];
  if (strcmp(argv[1], "wait") == 0) return wait_for_all();
  for (int kind = 0; kind < kKinds; ++kind) {
    printf("%d\n", pages[kind].datum);
    if (strcmp(argv[1], "free") != 0) continue;
    sem_post(&pages[kind].semaphore);
    pthread_cond_signal(&pages[kind].condition);
    pthread_rwlock_unlock(&pages[kind].rwlock);
    if (kind != kCondition) pthread_mutex_unlock(&pages[kind].mutex);
    if (kind == kBarrier) pthread_barrier_wait(&pages[kind].barrier);
  }
  return 0;
}
