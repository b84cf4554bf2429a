// Does one thing that gets past the shim, and prints the outcome. Usage: escapee ACTION [ARGUMENT]
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPage = 4096 };

static long inline_semop(long set, long change) {
  struct sembuf op = {0, (short)change, 0};
  long result = SYS_semop;
  __asm__ volatile("syscall" : "+a"(result) : "D"(set), "S"(&op), "d"(1L) : "rcx", "r11", "memory");
  return result;
}

static volatile sig_atomic_t signals;

static void count(int signal) { signals += signal != 0; }

// Each signal comes 1 ms after the last one's handler, so that even a slow tracer lets the program get on.
static void count_and_rearm(int signal) {
  count(signal);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1000}}, NULL);
}

static void start_signals(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_and_rearm}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1000}}, NULL);
}

static char* attach(key_t key) { return shmat(shmget(key, kPage, IPC_CREAT | 0600), NULL, 0); }

// Posts under a timer whose handler does not ask for restarts. A call that need not sleep never gives EINTR.
static void post_under_signals(int posts) {
  const int set = semget(IPC_PRIVATE, 1, 0600);
  int failures = inline_semop(set, 0) != 0;
  start_signals();
  for (int i = 0; i < posts; i++) failures += inline_semop(set, 1) != 0;
  setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
  printf("%d %d %d\n", failures, semctl(set, 0, GETVAL), signals);
}

// Microseconds for each of semop, a call that is no concern of Keyspan's, and three that the filter must
// hold.
static void time_calls(int calls) {
  static const char* const kNames[] = {"semop", "getpid", "getppid", "read of a file",
                                       "write and read of a pipe"};
  const int set = semget(IPC_PRIVATE, 1, 0600), file = open("/dev/zero", O_RDONLY);
  int ends[2];
  if (pipe(ends) != 0) exit(1);
  for (int kind = 0; kind < 5; kind++) {
    struct timespec start, end;
    clock_gettime(CLOCK_MONOTONIC, &start);
    for (int i = 0; i < calls; i++) {
      char byte = 0;
      if (kind == 0 && semop(set, &(struct sembuf){0, i % 2 ? -1 : 1, 0}, 1) != 0) exit(1);
      if ((kind == 1 && getpid() < 0) || (kind == 2 && getppid() < 0)) exit(1);
      if (kind == 4 && write(ends[1], &byte, 1) != 1) exit(1);
      if (kind >= 3 && read(kind == 3 ? file : ends[0], &byte, 1) != 1) exit(1);
    }
    clock_gettime(CLOCK_MONOTONIC, &end);
    const double total = (end.tv_sec - start.tv_sec) * 1e6 + (end.tv_nsec - start.tv_nsec) / 1e3;
    printf("%.1f %s\n", total / calls, kNames[kind]);
  }
}

// Reads its own file into half a page with fread, and prints how many reads lost data.
static void read_directly(key_t key) {
  static char expected[kPage / 2];
  char* memory = attach(key);
  FILE* direct = fdopen(open("/proc/self/exe", O_RDONLY | O_DIRECT), "r");
  if (!direct || read(open("/proc/self/exe", O_RDONLY), expected, sizeof expected) < 0) exit(77);
  setvbuf(direct, NULL, _IONBF, 0);
  int lost = 0;
  for (int round = 0; round < 200; round++) {
    memset(memory, 0, sizeof expected);
    lseek(fileno(direct), 0, SEEK_SET);
    lost += fread(memory, sizeof expected, 1, direct) != 1 || memcmp(memory, expected, sizeof expected) != 0;
  }
  printf("%d\n", lost);
}

static long inline_read(long fd, void* buffer, long size) {
  long result = SYS_read;
  __asm__ volatile("syscall" : "+a"(result) : "D"(fd), "S"(buffer), "d"(size) : "rcx", "r11", "memory");
  return result;
}

// The same with inline reads, of a file that becomes direct before the attach, after it, or by fcntl. With
// "plain", the reads are libc's, of a copy of the program that is called "fuse/file".
static void read_unseen(key_t key, const char* how) {
  static char expected[kPage / 2];
  const int plain = !strcmp(how, "plain");
  int fd = strcmp(how, "before") ? -1 : open("/proc/self/exe", O_RDONLY | O_DIRECT);
  char* memory = attach(key);
  if (!strcmp(how, "after")) fd = open("/proc/self/exe", O_RDONLY | O_DIRECT);
  if (!strcmp(how, "fcntl")) {
    fd = open("/proc/self/exe", O_RDONLY);
    if (fcntl(fd, F_SETFL, O_DIRECT) != 0) exit(77);
  }
  if (plain) fd = open("fuse/file", O_RDONLY);
  if (fd < 0 || read(open("/proc/self/exe", O_RDONLY), expected, sizeof expected) < 0) exit(77);
  while (((volatile char*)memory)[kPage - 1] == 0) usleep(1000);  // until the thief is at work
  int lost = 0;
  for (int round = 0; round < 200; round++) {
    memset(memory, 0, sizeof expected);
    lseek(fd, 0, SEEK_SET);
    const long count = plain ? read(fd, memory, sizeof expected) : inline_read(fd, memory, sizeof expected);
    lost += count != sizeof expected || memcmp(memory, expected, sizeof expected) != 0;
  }
  printf("%d\n", lost);
}

// Opens a file for O_DIRECT under a timer whose handler does not ask for restarts.
static void open_under_signals(int opens) {
  if (open("/proc/self/exe", O_RDONLY | O_DIRECT) < 0) exit(77);
  start_signals();
  int failures = 0;
  for (int i = 0; i < opens; i++) failures += close(open("/proc/self/exe", O_RDONLY | O_DIRECT)) != 0;
  setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
  printf("%d\n", failures);
}

static void write_from_outside(key_t key) {
  char source = 5, private = 0;
  char* targets[] = {&private, attach(key)};
  for (int i = 0; i < 2; i++) {
    const long result =
        process_vm_writev(getpid(), &(struct iovec){&source, 1}, 1, &(struct iovec){targets[i], 1}, 1, 0);
    printf("%ld %d\n", result, *targets[i]);
  }
}

// Waits for standard input in a call that the kernel does not restart, with SIGUSR1 ignored.
static void wait_in_epoll(void) {
  struct epoll_event event = {.events = EPOLLIN};
  const int watcher = epoll_create1(0);
  epoll_ctl(watcher, EPOLL_CTL_ADD, STDIN_FILENO, &event);
  signal(SIGUSR1, SIG_IGN);
  puts("ready");
  printf("%d\n", epoll_wait(watcher, &event, 1, -1));
}

// Real-time signals queue, so each delivery counts.
static void count_signals(void) {
  signal(SIGRTMIN, count);
  signal(SIGRTMIN + 1, _exit);
  puts("ready");
  for (int shown = 0;; usleep(1000)) {
    if (signals != shown) printf("%d\n", shown = signals);
  }
}

// For each letter, asks for a robust mutex or attaches a segment, and prints the error.
static void mix_robust_and_segments(const char* order) {
  for (pthread_mutexattr_t attributes = {0}; *order; order++) {
    if (*order == 'r') printf("%d\n", pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST));
    if (*order == 's') printf("%d\n", attach(IPC_PRIVATE) == (char*)-1 ? errno : 0);
  }
}

// Prints how often calls that are no concern of Keyspan's put it to sleep, after one that is.
static void count_stops(int calls) {
  const int null = open("/dev/null", O_WRONLY);
  attach(IPC_PRIVATE);
  struct rusage before, after;
  getrusage(RUSAGE_SELF, &before);
  for (int i = 0; i < calls; i++) {
    if (getpid() < 0 || write(null, "", 1) != 1) exit(1);
  }
  getrusage(RUSAGE_SELF, &after);
  printf("%ld\n", after.ru_nvcsw - before.ru_nvcsw);
}

static void* post_from_thread(void* set) {
  for (int i = 0; i < 500; i++) inline_semop(*(int*)set, 1);
  return NULL;
}

// Whether a call leaves registers, flags and the red zone as a system call does.
static int keeps_registers(long set) {
  struct sembuf op = {0, 1, 0};
  long result = 0, changes = 0;
  register long spare __asm__("r8") = 88;
  __asm__ volatile(
      "sub $256, %%rsp\n movq %%r8, %%xmm0\n mov %%r8, -8(%%rsp)\n mov %%r8, %%r9\n mov %%r8, %%r10\n stc\n"
      "mov $65, %%eax\n syscall\n"
      "sbb $-1, %1\n movq %%xmm0, %%rcx\n xor -8(%%rsp), %%rcx\n or %%rcx, %1\n xor %%r9, %%r10\n or %%r10, "
      "%1\n"
      "xor %%r8, %%r9\n or %%r9, %1\n add $256, %%rsp"
      : "=&a"(result), "+b"(changes), "+r"(spare)
      : "D"(set), "S"(&op), "d"(1L)
      : "rcx", "r9", "r10", "r11", "xmm0", "memory", "cc");
  return result == 0 && changes == 0 && spare == 88;
}

// Posts alone, beside a thread, and alone again. Prints whether the C library's code was changed at each of
// those times, then the failures and the value.
static void post_alone_and_not(void) {
  int set = semget(IPC_PRIVATE, 1, 0600), failures = 0;
  char original[32];
  memcpy(original, (const char*)semtimedop, sizeof original);
  pthread_t thread;
  for (int phase = 0; phase < 3; phase++) {
    if (phase == 1) pthread_create(&thread, NULL, post_from_thread, &set);
    if (phase == 1) printf("%d ", memcmp(original, (const char*)semtimedop, sizeof original) != 0);
    if (phase == 2) pthread_join(thread, NULL);
    for (int i = 0; i < 250; i++)
      failures += semop(set, &(struct sembuf){0, 1, 0}, 1) != 0 || !keeps_registers(set);
    if (phase != 1) printf("%d ", memcmp(original, (const char*)semtimedop, sizeof original) != 0);
  }
  printf("%d %d\n", failures, semctl(set, 0, GETVAL));
}

// Makes calls that the filter holds, and that never give EINTR, under a timer like post_under_signals's.
static void routed_under_signals(int rounds) {
  char* memory = attach(IPC_PRIVATE);
  const int file = open("/proc/self/exe", O_RDONLY), parent = getppid();
  int ends[2], failures = pipe(ends) != 0;
  start_signals();
  for (int i = 0; i < rounds; i++) {
    char byte = 0;
    failures += read(file, &byte, 1) != 1;
    failures += write(ends[1], &byte, 1) != 1 || read(ends[0], &byte, 1) != 1;
    failures += getppid() != parent;
    failures += kill(getpid(), 0) != 0;
    failures += stat("/", &(struct stat){0}) != 0;
    failures += mprotect(memory, kPage, PROT_READ) != 0;
    failures += waitpid(-1, NULL, WNOHANG) != -1 || errno != ECHILD;
  }
  setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
  printf("%d %d\n", failures, signals);
}

static void* idle(void* unused) { return pause() ? unused : NULL; }

int main(int argc, char** argv) {
  setlinebuf(stdout);
  const char *action = argc > 1 ? argv[1] : "", *argument = argc > 2 ? argv[2] : "0";
  const int number = atoi(argument);
  if (!strcmp(action, "post")) post_under_signals(number);
  if (!strcmp(action, "time") && argc > 3) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
  if (!strcmp(action, "time")) time_calls(number);
  if (!strcmp(action, "read")) read_directly(number);
  if (!strcmp(action, "unseen") && argc > 3) read_unseen(number, argv[3]);
  if (!strcmp(action, "open")) open_under_signals(number);
  if (!strcmp(action, "write")) write_from_outside(number);
  if (!strcmp(action, "robust")) mix_robust_and_segments(argument);
  if (!strcmp(action, "shortcuts")) post_alone_and_not();
  if (!strcmp(action, "stops")) count_stops(number);
  if (!strcmp(action, "routed")) routed_under_signals(number);
  if (!strcmp(action, "everyone")) printf("%d\n", kill(-1, SIGCONT) == 0 ? 0 : errno);
  if (!strcmp(action, "epoll")) wait_in_epoll();
  if (!strcmp(action, "count")) count_signals();
  if (!strcmp(action, "parent")) printf("%d\n", kill(getppid(), SIGTERM) == 0 ? 0 : errno);
  if (!strcmp(action, "semget")) printf("%d\n", semget(number, 1, IPC_CREAT | 0600));
  if (!strcmp(action, "steal")) {
    for (volatile char* memory = attach(number);; usleep(50)) memory[kPage - 1]++;
  }
  for (int i = 2; i < argc && !strcmp(action, "ftok"); i++) printf("%d\n", ftok(argv[i], 'k'));
  return 0;
}
