/* A timer ticks again while the first thread's one-shot guard waits. Exits with 0 if no other thread noticed.
 * second_tick MILLISECONDS FOLDER: makes the folder when it is ready, and then waits for input. */
#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

static volatile int is_idle, has_strayed, has_run;

static void note(int number) { ualarm(0, 0), has_strayed |= gettid() != getpid(), has_run = 1; }

static void* idle(void* unused) {
  for (is_idle = 1;; has_strayed = 1) pause();
  return unused;
}

/* The first tick is forged, so that the second can follow it closely though the period is long. */
static void tick(const struct itimerval* second) {
  siginfo_t first = {.si_signo = SIGALRM, .si_code = SI_KERNEL};
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = note, .sa_flags = SA_RESETHAND}, 0);
  has_run = 0, setitimer(ITIMER_REAL, second, 0);
  if (syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGALRM, &first) != 0) abort();
}

int main(int argc, char** argv) {
  const int id = shmget(IPC_PRIVATE, 4096, 0600);
  shmat(id, 0, 0), shmctl(id, IPC_RMID, 0);
  pthread_create(&(pthread_t){0}, 0, idle, 0);
  while (!is_idle) usleep(1000);
  tick(&(struct itimerval){0}); /* so that the latch is open */
  shmat(id, 0, 0);              /* so that the list of attachments must be fetched */
  mkdir(argv[2], 0700), poll(&(struct pollfd){0, POLLIN}, 1, -1);
  tick(&(struct itimerval){.it_interval = {100}, .it_value = {0, 1000 * atoi(argv[1])}});
  usleep(100000); /* for the other thread to wake */
  return has_strayed || !has_run;
}
