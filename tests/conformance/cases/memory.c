// A segment is ordinary memory.
#include <fcntl.h>
#include <libgen.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/syscall.h>

#include "harness/ipc.h"

enum { kRounds = 200 };

static void* shared(size_t size) { return attach(new_segment(size), 0); }

// An unnamed file beside this program, since /tmp may not support direct I/O.
static int scratch_file(int flags) {
  char* path = strdup(own_path());
  int file = open(dirname(path), O_TMPFILE | O_RDWR | flags, 0600);
  free(path);
  if (file < 0) skip("the program's folder has no room for such a file");
  return file;
}

static void check_file_io(int flags) {
  const long size = 64 * PAGE;
  char* memory = shared(2 * size);
  int file = scratch_file(flags);
  ON(0) for (long i = 0; i < size; i++) memory[i] = (char)(i % 251);
  EQ(load(memory + size), 0);
  EQ(AT(1, pwrite(file, memory, size, 0)), size);
  EQ(AT(1, pread(file, memory + size, size, 0)), size);
  for (long i = 0; i < size; i++) EQ(load(memory + size + i), i % 251);
}

CASE(memory, read_and_write) { check_file_io(0); }
CASE(memory, direct_io) { check_file_io(O_DIRECT); }

// While party 1 reads into the first half of a page, the others keep taking the page to write its last byte.
CASE(memory, direct_read_into_a_contended_page) {
  static _Alignas(PAGE) char block[PAGE];
  char *memory = shared(PAGE), *done = shared(PAGE);
  int file = scratch_file(O_DIRECT);
  for (int round = 1; me == 1 && round <= kRounds; round++) {
    memset(block, round, PAGE);
    EQ(pwrite(file, block, PAGE, 0), PAGE);
    long size = pread(file, memory, PAGE / 2, 0);
    if (size < 0 && errno == EINVAL) skip("direct I/O needs whole pages here");
    EQ(size, PAGE / 2);
    EQ(memcmp(memory, block, PAGE / 2), 0);
  }
  if (me == 1) store(done, 1);
  for (; !load(done); usleep(50)) store(memory + PAGE - 1, me);
}

CASE(memory, ipc_arguments_in_a_segment) {
  int queue = new_queue();
  Message* messages = shared(2 * sizeof(Message));
  ON(0) {
    messages[0].type = 3;
    memset(messages[0].text, 'm', kMaxText);
  }
  OK(AT(1, msgsnd(queue, &messages[0], kMaxText, 0)));
  EQ(AT(2, msgrcv(queue, &messages[1], kMaxText, 0, 0)), kMaxText);
  CHECK(messages[1].type == 3 && memcmp(messages[0].text, messages[1].text, kMaxText) == 0);
}

CASE(memory, coherent_after_mprotect) {
  char *memory = shared(3 * PAGE), *middle = memory + PAGE;
  OK(AT(1, (store(middle, 1), mprotect(middle, PAGE, PROT_NONE))));
  EQ(FATAL_SIGNAL(1, load(middle)), SIGSEGV);
  EQ(AT(2, store(middle, load(middle) + 1)), 2);
  OK(AT(1, mprotect(middle, PAGE, PROT_READ)));
  EQ(load(middle), 2);
  EQ(FATAL_SIGNAL(1, store(middle, 9)), SIGSEGV);
  OK(AT(1, mprotect(middle, PAGE, PROT_READ | PROT_WRITE)));
  AT(1, store(middle, 3));
  EQ(load(middle), 3);
}

CASE(memory, coherent_after_partial_munmap) {
  char* memory = shared(3 * PAGE);
  ON(1) {
    memset(memory, 1, 3 * PAGE);
    OK(munmap(memory + PAGE, PAGE));
  }
  ON(2) memset(memory, load(memory + PAGE) + 1, 3 * PAGE);
  CHECK(load(memory) == 2 && load(memory + 2 * PAGE) == 2);
}

CASE(memory, mlockall_hides_no_data) {
  int segment = new_segment(PAGE);
  AT(0, store(attach(segment, 0), 5));
  EQ(AT(1, (OK(mlockall(MCL_FUTURE)), load(attach(segment, 0)))), 5);
}

CASE(memory, one_access_spans_two_contended_pages) {
  char* memory = shared(2 * PAGE);
  for (int round = 0; round < kRounds; round++) {
    // Each party has its own byte on both sides of the boundary, and reads across it.
    store(memory + PAGE - 1 - me, round);
    store(memory + PAGE + me, round);
    unsigned long word;
    __asm__ volatile("movq (%1), %0" : "=r"(word) : "r"(memory + PAGE - 4) : "memory");
    CHECK((word >> (3 - me) * 8 & 0xff) == (unsigned)round &&
          (word >> (4 + me) * 8 & 0xff) == (unsigned)round);
  }
}

CASE(memory, atomic_counter) {
  atomic_int* counter = shared(PAGE);
  for (int round = 0; round < kRounds; round++) {
    atomic_fetch_add(counter, 1);
    usleep(20);
  }
  meet();
  EQ(*counter, kRounds * kParties);
}

CASE(memory, guarded_by_semop) {
  int set = new_set(1);
  volatile int* counter = shared(PAGE);
  for (int round = 0; round < kRounds; round++) {
    OK(SEMOP(set, {0, 0}, {0, 1, SEM_UNDO}));
    *counter += 1;
    OK(SEMOP(set, {0, -1, SEM_UNDO}));
  }
  meet();
  EQ(*counter, kRounds * kParties);
}

static int sleep_while_zero(atomic_int* word) {
  while (*word == 0) syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL);
  return *word;
}

CASE(memory, futex) {
  atomic_int* word = shared(PAGE);
  Task waiter = QUEUED(1, -1, sleep_while_zero(word));
  ON(2) {
    *word = 7;
    OK(syscall(SYS_futex, word, FUTEX_WAKE, 1));
  }
  EQ(join(waiter), 7);
}

typedef struct {
  pthread_mutex_t mutex;
  pthread_cond_t changed;
  sem_t turns[kParties];
  int count;
} Monitor;

static Monitor* new_monitor(void) {
  Monitor* monitor = shared(sizeof *monitor);
  ON(0) {
    pthread_mutexattr_t mutex;
    pthread_condattr_t condition;
    pthread_mutexattr_init(&mutex);
    pthread_mutexattr_setpshared(&mutex, PTHREAD_PROCESS_SHARED);
    pthread_condattr_init(&condition);
    pthread_condattr_setpshared(&condition, PTHREAD_PROCESS_SHARED);
    EQ(pthread_mutex_init(&monitor->mutex, &mutex), 0);
    EQ(pthread_cond_init(&monitor->changed, &condition), 0);
    for (int party = 0; party < kParties; party++) OK(sem_init(&monitor->turns[party], 1, party == 0));
  }
  return monitor;
}

CASE(memory, mutex) {
  Monitor* monitor = new_monitor();
  for (int round = 0; round < kRounds; round++) {
    EQ(pthread_mutex_lock(&monitor->mutex), 0);
    int seen = monitor->count;
    usleep(50);
    monitor->count = seen + 1;
    EQ(pthread_mutex_unlock(&monitor->mutex), 0);
  }
  meet();
  EQ(monitor->count, kRounds * kParties);
}

CASE(memory, condition_variable) {
  Monitor* monitor = new_monitor();
  for (int round = 0; round < kRounds; round++) {
    EQ(pthread_mutex_lock(&monitor->mutex), 0);
    while (monitor->count % kParties != me) EQ(pthread_cond_wait(&monitor->changed, &monitor->mutex), 0);
    EQ(monitor->count++, round * kParties + me);
    EQ(pthread_cond_broadcast(&monitor->changed), 0);
    EQ(pthread_mutex_unlock(&monitor->mutex), 0);
  }
}

CASE(memory, posix_semaphore) {
  Monitor* monitor = new_monitor();
  for (int round = 0; round < kRounds; round++) {
    OK(sem_wait(&monitor->turns[me]));
    EQ(monitor->count++, round * kParties + me);
    OK(sem_post(&monitor->turns[(me + 1) % kParties]));
  }
}
