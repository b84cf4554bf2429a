/* A signal comes again while the first thread's handler waits. Prints how many another thread handled.
 * first_thread WAY */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <time.h>

#include "handlers.h"

static volatile int runs, elsewhere, is_idle, is_ready, is_storing, has_stored;
static timer_t timer;
static int first_threads_place;

static void note(int number) { elsewhere += gettid() != getpid(), ++runs; }

static void* idle(void* unused) {
  for (is_idle = 1;;) pause();
  return unused;
}

static int first_thread_waits(void) {
  char place[64] = "";
  return pread(first_threads_place, place, sizeof place - 1, 0) > 0 && strstr(place, "userfault") != NULL;
}

static int is_under_way(void) {
  struct itimerval alarm;
  struct itimerspec other;
  sigset_t pending;
  getitimer(ITIMER_REAL, &alarm), timer_gettime(timer, &other), sigpending(&pending);
  return alarm.it_value.tv_usec != 0 || other.it_value.tv_nsec != 0 || sigismember(&pending, SIGALRM);
}

/* Returns once the signal has been taken, and its handler waits or has run. */
static void send_one(void) {
  if (is("timer")) {
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1}}, 0);
  } else {
    is("sent") ? kill(getpid(), SIGALRM) : ualarm(1, 0);
  }
  do usleep(1000);
  while (is_under_way() || (runs == 0 && !first_thread_waits()));
}

/* The repeats end within the wait, since one that meets the handler itself goes elsewhere on Linux too. */
static void* send_three(void* unused) {
  sigset_t all;
  sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, 0);
  for (is_ready = 1; !has_stored && !(is_storing && first_thread_waits());) usleep(1000);
  usleep(10000); /* for the store's request to leave */
  for (int sent = 0; sent < 3 && (runs == 0 || (is("sent") && sent < 2)); ++sent) send_one();
  return unused;
}

int main(int argc, char** argv) {
  way = argv[1];
  volatile char* page = shmat(shmget(3, 4096, IPC_CREAT | 0600), 0, 0);
  (void)page[0];
  first_threads_place = open("/proc/self/wchan", O_RDONLY);
  timer_create(CLOCK_MONOTONIC, 0, &timer);
  const int flags = is("one-shot") ? (int)SA_RESETHAND : 0;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = note, .sa_flags = flags}, 0);
  if (is("raw")) set_raw(SIGALRM, note);
  pthread_t sender;
  pthread_create(&(pthread_t){0}, 0, idle, 0), pthread_create(&sender, 0, send_three, 0);
  while (!is_idle || !is_ready) usleep(1000);
  is_storing = 1, page[0] = 2, has_stored = 1;
  while (runs < (is("sent") ? 2 : 1)) usleep(1000); /* a repeat from kill is kept, as in a lone thread */
  pthread_join(sender, 0);
  usleep(100000); /* for any other handler that waited */
  return printf("%d\n", elsewhere) < 0;
}
