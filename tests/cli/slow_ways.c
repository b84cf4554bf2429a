/* slow_ways WAY: is slow in one way, for ever, so that a profile can name the cause. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <unistd.h>

#define PAGE 4096L

enum { PAGES = 512, WORKERS = 8, REQUEST = 1 };
static int set;
static volatile int ticks;

static void change(short by) {
  struct sembuf op = {0, by, 0};
  while (semop(set, &op, 1) != 0) {
  }
}

static void on_tick(int signal) { ticks += signal + (int)write(-1, "", 0); }

static void sweep(char* grid) {
  for (int page = 0; page < PAGES; page++) grid[page * PAGE] += 1;
}

/* The last page lists the places. */
static void scatter(char* grid, const volatile short* places) {
  for (int i = 0; i < PAGES; i++) grid[places[i] * PAGE] = 1; /* THE SCATTERED STORE */
}

static void improve(volatile char* grid, const volatile short* places) {
  for (int i = 0; i < PAGES; i++) {
    if (places[i] >= 0) grid[i * PAGE] = 1; /* THE TEST */
  }
}

static void rewrite(const char* way) {
  char* grid = shmat(shmget(IPC_PRIVATE, (PAGES + 1) * PAGE, 0600), NULL, 0);
  short* places = (short*)(grid + PAGES * PAGE);
  for (int i = 0; i < PAGES; i++) places[i] = (short)(i * 37 % PAGES);
  for (;;) {
    if (strcmp(way, "scatter") == 0) scatter(grid, places);
    if (strcmp(way, "improve") == 0) improve(grid, places);
    if (strcmp(way, "handler") == 0) sweep(grid);
    change(1);
    change(-1);
  }
}

static void fork_workers(void (*work)(long number)) {
  for (long number = REQUEST + 1; number <= REQUEST + WORKERS; number++) {
    if (fork() == 0) work(number);
  }
}

static void take_turns(long number) {
  for (;;) {
    change(-1);
    usleep(20000 + number);
    change(1);
  }
}

static struct {
  long type, from;
} message;
static int requests, replies;

static void ask(long number) {
  for (;;) {
    message.type = REQUEST, message.from = number;
    msgsnd(requests, &message, sizeof message.from, 0);
    msgrcv(replies, &message, sizeof message.from, number, 0);
  }
}

static void serve(void) {
  requests = msgget(IPC_PRIVATE, 0600), replies = msgget(IPC_PRIVATE, 0600);
  fork_workers(ask);
  for (;;) {
    msgrcv(requests, &message, sizeof message.from, REQUEST, 0);
    message.type = message.from;
    msgsnd(replies, &message, sizeof message.from, 0);
  }
}

static void send_to_itself(void) {
  requests = msgget(IPC_PRIVATE, 0600);
  for (message.type = REQUEST;;) {
    msgsnd(requests, &message, sizeof message.from, 0);
    msgrcv(requests, &message, sizeof message.from, 0, 0);
  }
}

static void flood(void) {
  static long large[1024] = {REQUEST};
  requests = msgget(IPC_PRIVATE, 0600);
  for (;;) msgsnd(requests, large, sizeof large - sizeof *large, 0);
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  set = semget(IPC_PRIVATE, 1, 0600);
  puts("slow");
  fflush(stdout);
  if (strcmp(argv[1], "master") == 0) serve();
  if (strcmp(argv[1], "send") == 0) send_to_itself();
  if (strcmp(argv[1], "flood") == 0) flood();
  if (strcmp(argv[1], "lock") == 0) {
    change(1);
    fork_workers(take_turns);
    take_turns(0);
  }
  if (strcmp(argv[1], "handler") == 0) {
    signal(SIGALRM, on_tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
  }
  rewrite(argv[1]);
}
