// `forker HOW WORKERS` forks workers that each check what a move must keep, and says how many ran on another
// node. HOW is what a worker does first: "call", "compute" or "thread".

#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHECK(holds) check(holds, #holds)

enum { kPage = 4096, kBlock = 1 << 20, kQueued = 100, kRounds = 20, kStatus = 42 };
enum { kLock, kArrived, kGo };

typedef double Lanes __attribute__((vector_size(32)));

// What /proc shows of a process.
struct shown {
  char program[256], words[256], vector[1024], capabilities[512], descriptors[64];
};

static struct {
  long sum, away;
}* shared;
static const long* read_only;
static char untouched[1 << 28];
static char *block, *discarded, *hidden, *mapped, other_stack[1 << 16];
static ino_t home;
static int set, segment, closing, kept;
static __thread int own_number;
static volatile sig_atomic_t handled, queued;
static pthread_mutex_t robust;

static void check(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "not so: %s (errno %d)\n", what, errno);
  _exit(1);
}

static ino_t node(void) {
  struct stat space;
  CHECK(stat("/proc/self/ns/pid", &space) == 0);
  return space.st_ino;
}

static long nanoseconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void operate(int number, int change, int flags) {
  while (semop(set, &(struct sembuf){number, (short)change, (short)flags}, 1) != 0) CHECK(errno == EINTR);
}

static void read_file(const char* path, char* to, size_t room) {
  const int file = open(path, O_RDONLY);
  CHECK(read(file, to, room - 1) > 0 && close(file) == 0);
}

static void look(struct shown* shown) {
  char status[4096] = "";
  memset(shown, 0, sizeof *shown);
  CHECK(readlink("/proc/self/exe", shown->program, sizeof shown->program) > 0);
  read_file("/proc/self/cmdline", shown->words, sizeof shown->words);
  read_file("/proc/self/auxv", shown->vector, sizeof shown->vector);
  read_file("/proc/self/status", status, sizeof status);
  const char* first = strstr(status, "CapInh");
  memcpy(shown->capabilities, first, strstr(status, "Seccomp:") - first);
  for (size_t i = 0; i < sizeof shown->descriptors; ++i) shown->descriptors[i] = (char)fcntl((int)i, F_GETFD);
}

static void on_signal(int signal) {
  const char* here = __builtin_frame_address(0);
  handled += signal == SIGUSR1 && here > other_stack && here < other_stack + sizeof other_stack;
}

static void on_queued(int signal, siginfo_t* info, void* context) {
  queued += signal == SIGRTMIN && context != NULL && info->si_value.sival_int == queued;
}

static int descend(int depth) {
  volatile char frame[4000];
  frame[0] = 1;
  return depth == 0 ? 0 : descend(depth - 1) + frame[0];
}

// It makes no system call, and keeps its state in vector registers.
__attribute__((target_clones("avx2", "default"))) static double grind(long steps) {
  Lanes lanes = {1, 2, 3, 4};
  for (long i = 0; i < steps; ++i) lanes = lanes * 0.99999999 + 1e-3 / 3;
  return lanes[0] + lanes[1] + lanes[2] + lanes[3];
}

static void* allocate(void* size) { return malloc((size_t)size); }

// It takes no signal, since two threads would handle the queued ones out of order.
static void start_thread(pthread_t* thread) {
  pthread_attr_t kind;
  sigset_t all;
  sigfillset(&all);
  CHECK(pthread_attr_init(&kind) == 0 && pthread_attr_setsigmask_np(&kind, &all) == 0);
  CHECK(pthread_create(thread, &kind, allocate, NULL) == 0 && pthread_attr_destroy(&kind) == 0);
}

static char* map_pages(int count, int byte) {
  const size_t size = (size_t)count * kPage;
  return memset(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), byte, size);
}

static void set_up(void) {
  home = node();
  set = semget(IPC_PRIVATE, 3, 0600);
  segment = shmget(IPC_PRIVATE, kBlock, 0600);
  shared = shmat(segment, NULL, 0);
  read_only = shmat(segment, NULL, SHM_RDONLY);
  CHECK(shmctl(segment, IPC_RMID, NULL) == 0);
  operate(kLock, 1, 0);
  memset(block = malloc(kBlock), 7, kBlock);
  discarded = map_pages(2, 9);
  CHECK(mprotect(hidden = map_pages(1, 5), kPage, PROT_NONE) == 0);
  kept = open("/proc/self/exe", O_RDONLY);
  mapped = mmap(NULL, 2 * (size_t)kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE, kept, 0);
  memset(mapped, 0, kPage);
  closing = open("/dev/null", O_WRONLY | O_CLOEXEC);
  sigaltstack(&(stack_t){.ss_sp = other_stack, .ss_size = sizeof other_stack}, NULL);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_ONSTACK}, NULL);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = on_queued, .sa_flags = SA_SIGINFO | SA_RESTART},
            NULL);
  signal(SIGUSR2, SIG_IGN);
  fesetround(FE_UPWARD);
  prctl(PR_SET_NAME, "renamed");
  prctl(PR_SET_TIMERSLACK, 12345);
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&robust, &kind);
}

static void check_memory(int number) {
  CHECK(own_number == number && descend(1000) == 1000);
  char* top = sbrk(0);
  CHECK(sbrk(kBlock) == top && memset(top, 1, kBlock) == top && sbrk(-kBlock) == top + kBlock);
  for (int each = 1; each < kBlock / kPage; ++each) {
    CHECK(block[(size_t)each * kPage] == (each <= number ? (char)each : 7));
    CHECK(untouched[(size_t)each * kBlock] == (each == number));
  }
  char* larger = realloc(block, 8 * (size_t)kBlock);
  CHECK(larger != NULL && larger[kBlock - 1] == 7);
  free(larger);
  CHECK(discarded[0] == (number == 1 ? 9 : 0) && discarded[kPage] == 9);
  CHECK(madvise(discarded, 2 * (size_t)kPage, MADV_DONTNEED) == 0 && discarded[kPage] == 0);
  CHECK(write(closing, hidden, 1) == 1 && access(hidden, F_OK) != 0 && errno == EFAULT);
  CHECK(mprotect(hidden, kPage, PROT_READ) == 0 && hidden[9] == 5);
  CHECK(mapped[1] == 0 && madvise(mapped, kPage, MADV_DONTNEED) == 0 && mapped[1] == 'E');
  CHECK(mprotect((void*)read_only, kPage, PROT_WRITE) != 0 && errno == EACCES && *read_only > 0);
}

static void check_thread(void) {
  char name[16] = "";
  sigset_t blocked;
  CHECK(fegetround() == FE_UPWARD && fetestexcept(FE_DIVBYZERO) != 0);
  CHECK(prctl(PR_GET_NAME, name) == 0 && strcmp(name, "renamed") == 0 && prctl(PR_GET_TIMERSLACK) == 12345);
  CHECK(prctl(PR_GET_DUMPABLE) == 1 && prctl(PR_GET_KEEPCAPS) == 0);
  CHECK(raise(SIGUSR1) == 0 && handled == 1 && raise(SIGUSR2) == 0);
  CHECK(sigprocmask(SIG_BLOCK, NULL, &blocked) == 0 && sigisemptyset(&blocked));
  CHECK(pthread_mutex_lock(&robust) == 0 && pthread_mutex_unlock(&robust) == 0);
  cpu_set_t allowed, one;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (int cpu = 0, tried = 0; cpu < CPU_SETSIZE && tried < 2; ++cpu) {  // sched_getcpu reads rseq's area
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    if (!CPU_ISSET(cpu, &allowed)) continue;
    CHECK(sched_setaffinity(0, sizeof one, &one) == 0 && sched_getcpu() == cpu);
    ++tried;
  }
  sched_setaffinity(0, sizeof allowed, &allowed);
  CHECK(system("exit 3") == 3 << 8);  // NOLINT(cert-env33-c)
}

static void work(int number, const char* how, long steps, double ground) {
  const pid_t pid = getpid(), parent = getppid(), group = getpgrp();
  const long began = nanoseconds(CLOCK_MONOTONIC), used = nanoseconds(CLOCK_PROCESS_CPUTIME_ID);
  struct shown before, after;
  pthread_t thread;
  look(&before);
  feraiseexcept(FE_DIVBYZERO);
  printf("%d: ", number);  // which stays in the buffer
  errno = ENOTTY;
  if (strcmp(how, "compute") == 0) CHECK(grind(steps) == ground && errno == ENOTTY);
  if (strcmp(how, "call") == 0) CHECK(semctl(set, kGo, GETVAL) == 0 && errno == ENOTTY);
  if (strcmp(how, "thread") == 0) start_thread(&thread);
  const int is_away = node() != home;
  CHECK(nanoseconds(CLOCK_PROCESS_CPUTIME_ID) >= used);
  CHECK(nanoseconds(CLOCK_MONOTONIC) >= began && nanoseconds(CLOCK_MONOTONIC) < began + 600000000000);
  CHECK(getpid() == pid && getppid() == parent && getpgrp() == group);
  if (strcmp(how, "thread") != 0) start_thread(&thread);
  CHECK(pthread_join(thread, NULL) == 0);
  look(&after);
  CHECK(memcmp(&before, &after, sizeof before) == 0);
  for (int round = 0; round < kRounds; ++round) {
    operate(kLock, -1, SEM_UNDO);
    shared->sum += number;
    operate(kLock, 1, SEM_UNDO);
  }
  check_memory(number);
  check_thread();
  operate(kArrived, 1, 0);
  operate(kGo, -1, 0);
  CHECK(queued == kQueued);
  operate(kLock, -1, SEM_UNDO);  // the exit gives it back
  shared->away += is_away;
  CHECK(lseek(kept, 1, SEEK_CUR) > 0);
  puts("done");
  exit(kStatus);
}

int main(int count, char** words) {
  CHECK(count == 3);
  const int workers = (int)strtol(words[2], NULL, 10);
  set_up();
  long steps = 1 << 20;
  double ground = 0;
  for (long took = 0; strcmp(words[1], "compute") == 0 && took < 100000000;) {
    took = -nanoseconds(CLOCK_PROCESS_CPUTIME_ID);
    ground = grind(steps *= 2);
    took += nanoseconds(CLOCK_PROCESS_CPUTIME_ID);
  }
  for (int number = 1; number <= workers; ++number) {
    own_number = number;
    block[(size_t)number * kPage] = (char)number;
    untouched[(size_t)number * kBlock] = 1;
    untouched[(size_t)(number - 1) * kBlock] = 0;
    if (number == 2) madvise(discarded, kPage, MADV_DONTNEED);
    const pid_t child = fork();
    if (child == 0) work(number, words[1], steps, ground);
    for (int i = 0; i < kQueued; ++i, usleep(200)) CHECK(sigqueue(child, SIGRTMIN, (union sigval){i}) == 0);
  }
  struct shmid_ds state;
  operate(kArrived, -workers, 0);
  CHECK(shmctl(segment, IPC_STAT, &state) == 0 && state.shm_nattch == 2 * (shmatt_t)(workers + 1));
  operate(kGo, workers, 0);
  int ended = 0;
  for (int status = 0; wait(&status) > 0; ++ended) CHECK(status == kStatus << 8);
  CHECK(ended == workers && lseek(kept, 0, SEEK_CUR) == workers && semctl(set, kLock, GETVAL) == 1);
  CHECK(shmctl(segment, IPC_STAT, &state) == 0 && state.shm_nattch == 2);
  printf("sum %ld, with %ld away\n", shared->sum, shared->away);
  return semctl(set, 0, IPC_RMID);
}
