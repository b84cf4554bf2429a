/* Critical sections that can run at their pages, beside some that cannot. Built in several ways.
 *
 *   sections set-up | total | MODE
 *
 * A mode works until its input ends, and prints how many tickets it drew and their sum. */
#define _GNU_SOURCE
#include <execinfo.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { KEY = 0x5ec7, RING = 1500, WORKERS = 64 };
enum { UNDO_LOCK, PLAIN_LOCK, ZERO_LOCK, LOCKS };

struct record {
  int64_t words[6];
};

struct counters {
  int64_t next, copy;
  double half;
  int64_t drawn_by[WORKERS];
  int32_t ring[RING];
  char padding[2 * 4096 - 20 - (3 + WORKERS) * 8 - RING * 4];
  struct __attribute__((packed)) {
    struct record value;
  } last; /* across two pages */
};

static struct counters* shared;
static int set, lock_number, worker;
static int64_t drawn;
static __thread int64_t sum;
static volatile sig_atomic_t inside;
static volatile int64_t* machine_counter;

static void check(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "sections: %s\n", what);
  _exit(1);
}

__attribute__((noinline)) static void operate(int change, int flags) {
  struct sembuf ops[] = {{lock_number, 0, 0}, {lock_number, change, flags}};
  const int waits_for_zero = lock_number == ZERO_LOCK && change > 0;
  while (semop(set, ops + !waits_for_zero, 1 + waits_for_zero) != 0) continue;
}

static void lock(void) {
  operate(lock_number == ZERO_LOCK ? 1 : -1, lock_number == PLAIN_LOCK ? 0 : SEM_UNDO);
}

/* Deeper in the stack than the lock. */
__attribute__((noinline)) static int64_t unlock(int64_t kept) {
  volatile int64_t on_the_stack[4] = {kept};
  operate(lock_number == ZERO_LOCK ? -1 : 1, (lock_number == PLAIN_LOCK ? 0 : SEM_UNDO) | IPC_NOWAIT);
  return on_the_stack[0];
}

/* One in `rarity` makes a system call on the way, after it has written. */
static void draw(int64_t rarity) {
  lock();
  inside = 1;
  const int64_t ticket = shared->next++;
  if (ticket % rarity == rarity - 1) usleep(100);
  struct record record = shared->last.value;
  check(shared->copy++ == ticket && record.words[0] == ticket && record.words[5] == -ticket, "no exclusion");
  check(ticket == 0 || shared->ring[(ticket - 1) % RING] == (int32_t)(ticket - 1), "a stale ring");
  record.words[0]++;
  record.words[5]--;
  shared->last.value = record;
  shared->ring[ticket % RING] = ticket;
  shared->half += 0.5;
  shared->drawn_by[worker]++;
  drawn++;
  sum += ticket;
  inside = 0;
  check(unlock(ticket) == ticket, "the stack was spoilt");
}

/* The lock also guards memory that is shared in another way. */
static void count_elsewhere_too(void) {
  lock();
  const int64_t seen = *machine_counter;
  shared->drawn_by[WORKERS - 1]++;
  *machine_counter = seen + 1;
  check(*machine_counter == shared->drawn_by[WORKERS - 1], "other shared memory was not guarded");
  unlock(0);
}

static void on_timer(int signal) {
  (void)signal;
  void* frames[32];
  backtrace(frames, 32);
  check(inside || shared->drawn_by[worker] == drawn, "a handler saw half of a section");
}

static void start_timer(void) {
  void* frame = NULL;
  backtrace(&frame, 1); /* It loads a library the first time. */
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_timer}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 1700}, {0, 1700}}, NULL);
}

static void write_read_only(void) {
  const pid_t child = fork();
  if (child == 0) {
    mprotect(shared, sizeof *shared, PROT_READ);
    draw(INT64_MAX);
    _exit(0);
  }
  int status = 0;
  check(waitpid(child, &status, 0) == child && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV,
        "a section wrote to memory that its process may not");
}

int main(int count, char** words) {
  const char* mode = words[1];
  shared = shmat(shmget(KEY, sizeof *shared, IPC_CREAT | 0600), NULL, 0);
  set = semget(KEY, LOCKS, IPC_CREAT | 0600);
  check(shared != MAP_FAILED && set >= 0, "no objects");
  if (strcmp(mode, "set-up") == 0) return semctl(set, 0, SETALL, (unsigned short[]){1, 1, 0});
  if (strcmp(mode, "total") == 0) {
    check(shared->half * 2 == shared->next, "a wrong sum of halves");
    return printf("%ld\n", (long)shared->next) < 0;
  }
  check(count == 4, "usage: sections MODE LOCK WORKER");
  lock_number = atoi(words[2]);
  worker = atoi(words[3]);
  if (strcmp(mode, "signals") == 0) start_timer();
  if (strcmp(mode, "read-only") == 0) write_read_only();
  if (strcmp(mode, "other-memory") == 0) {
    machine_counter = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    const pid_t child = fork();
    for (int round = 0; round < 300; round++) count_elsewhere_too();
    int status = 0;
    if (child == 0) return 0;
    check(waitpid(child, &status, 0) == child && status == 0, "the child failed");
  }
  const int64_t rarity = strcmp(mode, "mixed") == 0 ? 97 : INT64_MAX;
  while (poll(&(struct pollfd){0, POLLIN, 0}, 1, 0) <= 0) draw(rarity);
  check(shared->drawn_by[worker] == drawn, "a section ran twice, or only here");
  return printf("%ld %ld\n", (long)drawn, (long)sum) < 0;
}
