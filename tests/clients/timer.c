// timer WAIT [threads]: waits with a time-out, while a child sends ignored signals until that wait is over.
// Prints the result, and "early" if it came too soon. With `stop` for WAIT, the child stops and continues it.

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { kMilliseconds = 200 };

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void* idle(void* unused) {
  pause();
  return unused;
}

static long wait_in(const char* name) {
  struct epoll_event event;
  if (strcmp(name, "stop") == 0) return epoll_wait(epoll_create1(0), &event, 1, -1);
  if (strcmp(name, "epoll") == 0) return epoll_wait(epoll_create1(0), &event, 1, kMilliseconds);
  if (strcmp(name, "signal") == 0)
    return sigtimedwait(&(sigset_t){0}, NULL, &(struct timespec){0, kMilliseconds * 1000000L});
  int ends[2];
  const struct timeval limit = {0, kMilliseconds * 1000L};
  socketpair(AF_UNIX, SOCK_DGRAM, 0, ends);
  setsockopt(ends[0], SOL_SOCKET, strcmp(name, "send") == 0 ? SO_SNDTIMEO : SO_RCVTIMEO, &limit,
             sizeof limit);
  if (strcmp(name, "read") == 0) return read(ends[0], &event, 1);
  if (strcmp(name, "recv") == 0) return recv(ends[0], &event, 1, 0);
  while (send(ends[0], "", 1, 0) == 1) {
  }
  return -1;
}

int main(int count, char** words) {
  semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID);
  const int stops = strcmp(words[1], "stop") == 0;
  const pid_t parent = getpid();
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (kill(parent, stops ? SIGSTOP : SIGURG) == 0) {
      usleep(20000);
      if (stops) kill(parent, SIGCONT);
      usleep(20000);
    }
    _exit(0);
  }
  pthread_t thread;
  if (count > 2) pthread_create(&thread, NULL, idle, NULL);
  for (int round = 0; round < 2; ++round) {
    const long start = now();
    const long result = wait_in(words[1]);
    printf("%s%s\n", result < 0 ? strerrorname_np(errno) : "0",
           stops || now() - start >= kMilliseconds - 10 ? "" : " early");
  }
  return 0;
}
