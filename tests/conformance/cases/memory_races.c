// Shared memory stays coherent while the processes that use it fork, remap and take signals.
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include "harness/ipc.h"

enum { kRounds = 150, kPages = 8, kStride = PAGE / sizeof(atomic_long) };

static atomic_long* new_counters(int* segment) {
  *segment = new_segment(kPages * PAGE);
  return (atomic_long*)attach(*segment, 0);
}

static void add_to_all(atomic_long* counters) {
  for (long page = 0; page < kPages; page++) atomic_fetch_add(&counters[page * kStride], 1);
}

// Collective. No addition may have been lost.
static void check_totals(atomic_long* counters, long mine) {
  atomic_fetch_add(&counters[1], mine);
  meet();
  for (long page = 0; page < kPages; page++) EQ(counters[page * kStride], counters[1]);
}

typedef struct {
  atomic_long* counters;
  atomic_bool stop;
  long additions;
  pthread_t thread;
} Adder;

static void* keep_adding(void* argument) {
  Adder* adder = argument;
  for (; !adder->stop; adder->additions++) {
    add_to_all(adder->counters);
    if (adder->additions % 4096 == 0) sched_yield();
  }
  return NULL;
}

static void start_adding(Adder* adder) { EQ(pthread_create(&adder->thread, NULL, keep_adding, adder), 0); }

static long stop_adding(Adder* adder) {
  meet();
  adder->stop = true;
  EQ(pthread_join(adder->thread, NULL), 0);
  return adder->additions;
}

CASE(memory_races, forks) {
  int segment;
  Adder adder = {new_counters(&segment)};
  start_adding(&adder);
  for (int round = 0; round < kRounds; round++) {
    pid_t child = OK(round % 2 ? fork() : _Fork());
    if (child == 0) _exit((add_to_all(adder.counters), 0));
    int status;
    EQ(waitpid(child, &status, 0), child);
    EQ(status, 0);
  }
  check_totals(adder.counters, stop_adding(&adder) + kRounds);
  EQ(attachments(segment), kParties);
}

// Party 1 is nearly always inside a slow fork, with another thread writing, when the others take its pages.
CASE(memory_races, pages_taken_during_a_fork) {
  const long ballast_size = 16384 * PAGE;
  int segment;
  Adder adder = {new_counters(&segment)};
  char* ballast = attach(new_segment(ballast_size), 0);
  atomic_int* finished = (atomic_int*)attach(new_segment(PAGE), 0);
  ON(1) {
    for (long at = 0; at < ballast_size; at += PAGE) load(ballast + at);
    start_adding(&adder);
  }
  while (me == 1 && *finished < kParties - 1) OK(fork_and_wait());
  for (; me != 1 && adder.additions < kRounds; adder.additions++) {
    atomic_fetch_add(&adder.counters[0], 1);
    usleep(3000);
  }
  ++*finished;
  adder.stop = true;
  if (me == 1) EQ(pthread_join(adder.thread, NULL), 0);
  atomic_fetch_add(&adder.counters[1], adder.additions);
  meet();
  EQ(adder.counters[0], adder.counters[1]);
}

CASE(memory_races, views_come_move_and_go) {
  int segment;
  Adder adder = {new_counters(&segment)};
  const long size = kPages * PAGE;
  start_adding(&adder);
  for (int round = 0; round < kRounds / 2; round++) {
    atomic_long* view = (atomic_long*)attach(segment, 0);
    add_to_all(view);
    void* place = (void*)OK(mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    EQ(mremap(view, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, place), place);
    add_to_all(place);
    OK(madvise(adder.counters, size, MADV_DONTNEED));
    OK(round % 2 ? shmdt(place) : munmap(place, size));
  }
  check_totals(adder.counters, stop_adding(&adder) + kRounds);
  EQ(attachments(segment), kParties);
}

CASE(memory_races, system_calls_under_signals) {
  char* memory = attach(new_segment(PAGE), 0);
  int ends[2];
  OK(pipe(ends));
  on_signal(SIGALRM, do_nothing);
  OK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 300}, {0, 300}}, NULL));
  for (int round = 0; round < kRounds; round++) {
    EQ(write(ends[1], &round, sizeof round), sizeof round);
    EQ(read(ends[0], memory + 64L * me, sizeof round), sizeof round);
    usleep(100);
    EQ(memcmp(memory + 64L * me, &round, sizeof round), 0);
  }
  OK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL));
}

CASE(memory_races, barrier) {
  struct {
    pthread_barrier_t barrier;
    int rounds[kParties];
  }* shared = (void*)attach(new_segment(PAGE), 0);
  ON(0) {
    pthread_barrierattr_t attributes;
    pthread_barrierattr_init(&attributes);
    pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    EQ(pthread_barrier_init(&shared->barrier, &attributes, kParties), 0);
  }
  for (int round = 1; round <= kRounds / 2; round++) {
    shared->rounds[me] = round;
    pthread_barrier_wait(&shared->barrier);
    for (int party = 0; party < kParties; party++) EQ(shared->rounds[party], round);
    pthread_barrier_wait(&shared->barrier);
  }
}
