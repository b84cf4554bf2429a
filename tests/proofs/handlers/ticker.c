/* A signal keeps coming while its handler waits for a store's request to be withdrawn. Exits with kHandled.
 * ticker WAY THREADS */
#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/wait.h>

#include "handlers.h"

enum { kPeriod = 30000, kNesting = 200, kHandled = 42 };
static volatile int runs;
static char* stack;

/* A one-shot handler that loses its processor dies of the next tick, on Linux too. So the first call of each
 * ends that risk. A write would wake its reader, which can take the processor. */
static void finish(int number) { _exit(kHandled); }
static void go_again(int number) { sysv_signal(number, go_again), ++runs; }
static void stop(int number) { ualarm(0, 0), runs = 3; }
static void stop_and_reset(int number) { stop(number), signal(number, SIG_DFL); }

/* A write with no reader, which must not sleep either. */
static void write_and_finish(int number) {
  struct rusage before, after;
  getrusage(RUSAGE_THREAD, &before);
  const int has_failed = write(-1, "", 1) < 0;
  getrusage(RUSAGE_THREAD, &after);
  _exit(has_failed && after.ru_nvcsw == before.ru_nvcsw ? kHandled : 1);
}

/* Unmerged, the ticks of one wait would take megabytes. */
static void measure(int number) {
  const size_t depth = stack - (char*)__builtin_frame_address(0);
  if (gettid() == getpid() && depth > 200 << 10) abort();
  ++runs;
}

static void* idle(void* unused) {
  for (;;) pause();
  return unused;
}

/* The repeats come well within the round trip that the first must wait. */
static void send_three(pid_t to) {
  for (int i = 0; i < 3; ++i) usleep(i == 0 ? 10000 : 2000), kill(to, SIGALRM);
  _exit(0);
}

/* So that no tick meets the handler itself, which would kill the process on Linux too. */
static void* tick_briefly(void* unused) {
  sigset_t all;
  sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, 0);
  ualarm(10000, 2000), usleep(15000), ualarm(0, 0);
  return unused;
}

int main(int argc, char** argv) {
  way = argv[1];
  stack = __builtin_frame_address(0);
  if (write(-1, "", 1) >= 0) return 1; /* so that its code is mapped */
  volatile char* page = shmat(shmget(2, 4096, IPC_CREAT | 0600), 0, 0);
  (void)page[0];
  if (is("sandboxed")) enter_sandbox();
  sysv_signal(SIGALRM, is("again") ? go_again : is("writing") ? write_and_finish : finish);
  if (is("blocking"))
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = stop, .sa_flags = SA_RESETHAND}, 0);
  if (is("lasting")) signal(SIGALRM, stop_and_reset);
  if (is("nesting"))
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = measure, .sa_flags = SA_NODEFER}, 0);
  for (long i = strtol(argv[2], 0, 10); i > 1; --i) pthread_create(&(pthread_t){0}, 0, idle, 0);
  if (is("sent") || is("sandboxed")) {
    int go[2];
    const pid_t self = getpid();
    if (pipe(go) != 0) return 1;
    if (fork() == 0 && read(go[0], &(char){0}, 1) == 1) send_three(self);
    if (write(go[1], "", 1) != 1) return 1;
  } else if (is("lasting")) {
    pthread_create(&(pthread_t){0}, 0, tick_briefly, 0);
  } else {
    if (is("cued") && write(1, "\n", 1) == 1) poll(&(struct pollfd){0, POLLIN}, 1, -1);
    ualarm(10000, is("nesting") ? kNesting : kPeriod);
  }
  page[0] = 2;
  while (runs < 3) usleep(1000);
  ualarm(0, 0), finish(0);
}
