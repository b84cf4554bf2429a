// latecomer WAY KEY: once its input ends, makes a call that must sleep, and ends with its errno. With "ops"
// or "limit", that argument is in a segment, which "fill" has prepared. "threads" is "ops" beside an idle
// thread. "raw" also sets its handler through syscall(), and "sandboxed" has a seccomp filter instead.

#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct Arguments {
  struct sembuf take;
  struct timespec limit;
} own = {{0, -1, 0}, {2, 0}};

static void on_signal(int number) { (void)number; }

static void* idle(void* unused) {
  while (pause() < 0) continue;
  return unused;
}

static void enter_sandbox(void) {
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow}) != 0) abort();
}

int main(int count, char** words) {
  if (count != 3) return 2;
  const char* way = words[1];
  struct Arguments* shared = shmat(shmget(atoi(words[2]), 4096, IPC_CREAT | 0600), NULL, 0);
  if (strcmp(way, "fill") == 0) {
    *shared = own;
    return 0;
  }
  const int set = semget(IPC_PRIVATE, 1, 0600);
  const int is_raw = strcmp(way, "raw") == 0, is_sandboxed = strcmp(way, "sandboxed") == 0;
  if (is_raw || is_sandboxed || strcmp(way, "threads") == 0) {
    pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    way = "ops";
  }
  // The first call after an attach has a wait of its own, which "limit" meets.
  if (strcmp(way, "ops") == 0) semop(set, &(struct sembuf){0, 0, 0}, 1);
  signal(SIGUSR1, on_signal);
  long action[4];
  if (is_raw && syscall(SYS_rt_sigaction, SIGUSR1, NULL, action, 8) == 0) {
    action[0] = (long)on_signal;
    syscall(SYS_rt_sigaction, SIGUSR1, action, NULL, 8);
  }
  if (is_sandboxed) enter_sandbox();
  puts("ready");
  fflush(stdout);
  poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, -1);  // a read would need the tracer
  semtimedop(set, strcmp(way, "ops") == 0 ? &shared->take : &own.take, 1,
             strcmp(way, "limit") == 0 ? &shared->limit : &own.limit);
  return errno;
}
