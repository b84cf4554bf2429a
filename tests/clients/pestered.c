// pestered restart|interrupt [exec] makes each call that the filter reports with an inline instruction, while
// signals arrive for a handler with or without SA_RESTART. It prints the results that Linux would not give.
// With `exec` it becomes `echo ok` instead.

#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kLeastRounds = 40, kLeastSignals = 3000 };

static atomic_int handled;
static int wrong;

static void count_signal(int signal) { handled += signal != 0; }

// Never more than one signal at a time, or a slow machine would do nothing but handle them.
static void* pester(void* unused) {
  for (unsigned seed = 1;;) {
    const int before = handled;
    syscall(SYS_tkill, getpid(), SIGURG);
    do usleep(rand_r(&seed) % 200);
    while (handled == before);
  }
  return unused;
}

static long call(const long word[7]) {
  register long r10 __asm__("r10") = word[4];
  register long r8 __asm__("r8") = word[5];
  register long r9 __asm__("r9") = word[6];
  long result = word[0];
  __asm__ volatile("syscall"
                   : "+a"(result), "+r"(r9)
                   : "D"(word[1]), "S"(word[2]), "d"(word[3]), "r"(r10), "r"(r8)
                   : "rcx", "r11", "memory");
  if (r9 != word[6]) abort();
  return result;
}

static void compare(const char* name, long result, long wanted) {
  if (result != wanted) wrong = printf("%s gave %ld, not %ld\n", name, result, wanted);
}

#define CALL(name, ...) call((long[7]){SYS_##name, __VA_ARGS__})
#define EXPECT(wanted, name, ...) compare(#name, CALL(name, __VA_ARGS__), wanted)

static void try_files(void) {
  const long missing = (long)"/missing";
  struct statx space;
  const long buffer = (long)&space;
  EXPECT(-ENOENT, execve, missing, (long)environ, (long)environ);
  EXPECT(-ENOENT, execveat, AT_FDCWD, missing, (long)environ, (long)environ);
  EXPECT(0, stat, (long)"/", buffer);
  EXPECT(-ENOENT, lstat, missing, buffer);
  EXPECT(0, fstat, 1, buffer);
  EXPECT(0, newfstatat, AT_FDCWD, (long)"/", buffer);
  EXPECT(0, statx, AT_FDCWD, (long)"/", 0, STATX_TYPE, buffer);
  EXPECT(-ENOENT, open, missing);
  EXPECT(-ENOENT, access, missing);
  EXPECT(0, faccessat, AT_FDCWD, (long)"/");
  EXPECT(0, faccessat2, AT_FDCWD, (long)"/");
  EXPECT(-ENOENT, readlink, missing, buffer, 1);
  EXPECT(-EINVAL, readlinkat, AT_FDCWD, (long)"/", buffer, 1);
  EXPECT(0, close, CALL(openat, AT_FDCWD, (long)"/"));
  int ends[2];
  if (pipe(ends) != 0 || write(ends[1], "x", 1) != 1 || close(ends[1]) != 0) abort();
  EXPECT(1, read, ends[0], buffer, 1);
  EXPECT(0, read, ends[0], buffer, 1);
  EXPECT(-ENOTTY, ioctl, ends[0], TIOCGPGRP, buffer);
  close(ends[0]);
}

static void try_processes(void) {
  siginfo_t info = {.si_code = SI_QUEUE};
  EXPECT(0, kill, getpid(), 0);
  EXPECT(0, rt_sigqueueinfo, getpid(), 0, (long)&info);
  EXPECT(getppid(), getppid, 0);
  EXPECT(getpgrp(), getpgrp, 0);
  EXPECT(getpgrp(), getpgid, 0);
  EXPECT(getsid(0), getsid, 0);
  EXPECT(-EINVAL, clone3, 0, 0);
  for (int way = 0; way < 2; ++way) {
    const long child = way == 0 ? CALL(fork, 0) : CALL(clone, SIGCHLD);
    if (child == 0) _exit(0);
    long ended = 0;
    while (way == 0 && ended == 0) ended = CALL(wait4, child, 0, WNOHANG);
    for (info.si_pid = 0; ended == 0; ended = ended != 0 ? ended : info.si_pid)
      ended = CALL(waitid, P_PID, child, (long)&info, WEXITED | WNOHANG);
    compare("a wait", ended, child);
  }
}

static void try_memory(int segment) {
  const long shared = CALL(shmat, segment);
  const long own = CALL(mmap, 0, kPage, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  EXPECT(own, mmap, own, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1);
  EXPECT(own, mremap, own, kPage, kPage);
  for (int which = 0; which < 2; ++which) {
    const long page = which == 0 ? own : shared;
    EXPECT(0, mprotect, page, kPage, PROT_READ | PROT_WRITE);
    EXPECT(0, pkey_mprotect, page, kPage, PROT_READ | PROT_WRITE, -1);
    EXPECT(0, madvise, page, kPage, MADV_NORMAL);
    EXPECT(0, mlock, page, kPage);
    EXPECT(0, munlock, page, kPage);
    EXPECT(0, futex, page, FUTEX_WAKE, 1);
  }
  EXPECT(0, munmap, own, kPage);
  EXPECT(0, shmdt, shared);
}

static void try_objects(int set, int queue) {
  struct sembuf up = {0, 1, 0};
  struct sembuf down = {0, -1, 0};
  long message[2] = {1};
  EXPECT(0, semop, set, (long)&up, 1);
  EXPECT(1, semctl, set, 0, GETVAL);
  down.sem_flg = IPC_NOWAIT;
  EXPECT(0, semtimedop, set, (long)&down, 1);
  EXPECT(0, msgsnd, queue, (long)message, 8, IPC_NOWAIT);
  EXPECT(8, msgrcv, queue, (long)message, 8, 0, IPC_NOWAIT);
}

int main(int count, char** arguments) {
  if (count < 2) return 2;
  const int flags = strcmp(arguments[1], "restart") == 0 ? SA_RESTART : 0;
  sigaction(SIGURG, &(struct sigaction){.sa_handler = count_signal, .sa_flags = flags}, NULL);
  const int set = semget(IPC_PRIVATE, 1, 0600);
  const int queue = msgget(IPC_PRIVATE, 0600);
  const int segment = shmget(IPC_PRIVATE, kPage, 0600);
  shmat(segment, NULL, 0);
  shmctl(segment, IPC_RMID, NULL);
  if (flags == 0) CALL(getppid, 0);  // a dynamic program is traced from here on
  pthread_t pest;
  pthread_create(&pest, NULL, pester, NULL);
  while (handled == 0) usleep(100);
  char* echo[] = {"/bin/echo", "ok", NULL};
  if (count == 3) return printf("execve gave %ld\n", CALL(execve, (long)echo[0], (long)echo, (long)environ));
  for (int round = 0; !wrong && (round < kLeastRounds || handled < kLeastSignals); ++round) {
    try_files();
    try_processes();
    try_memory(segment);
    try_objects(set, queue);
  }
  semctl(set, 0, IPC_RMID);
  msgctl(queue, IPC_RMID, NULL);
  return wrong != 0;
}
