// sleeper CASE: signals that Linux hides from a call. Prints what went wrong.
//
//   ignored   no handler exists, so no thread gets EINTR, while the first makes calls and signals rain
//   ftok      a handled signal for which Keyspan holds calls back does not make ftok fail
//   continue  SIGCONT undoes a SIGTSTP that was sent just before it
//   shmat, shmdt   prints a line and reads one, before a call in which a signal is to kill it

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static int set;
static atomic_int handled;

static void fail(const char* what) {
  printf("%s: %s\n", what, strerror(errno));
  exit(1);
}

static void* sleep_in_semop(void* unused) {
  semop(set, &(struct sembuf){0, -1, 0}, 1);
  fail("semop");
  return unused;
}

static void* sleep_in_epoll(void* unused) {
  epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1);
  fail("epoll_wait");
  return unused;
}

static void start_rain(int signal, int other) {
  const pid_t parent = getpid();
  if (fork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (kill(parent, signal) == 0 && kill(parent, other) == 0) usleep(200);
  _exit(0);
}

static void ignore_signals(void) {
  signal(SIGUSR1, SIG_IGN);
  set = semget(IPC_PRIVATE, 1, 0600);
  start_rain(SIGUSR1, SIGWINCH);
  pthread_t thread;
  pthread_create(&thread, NULL, sleep_in_epoll, NULL);
  pthread_create(&thread, NULL, sleep_in_semop, NULL);
  for (int round = 0; round < 300; ++round) {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    do {
      if (semctl(set, 0, GETVAL) != 0) fail("semctl");
    } while (waitpid(child, NULL, WNOHANG) == 0);
  }
}

static void count(int signal) { handled += signal != 0; }

static void make_keys(void) {
  signal(SIGHUP, count);
  const key_t key = ftok("/", 1);
  start_rain(SIGHUP, 0);
  while (handled < 300) {
    if (ftok("/", 1) != key) fail("ftok");
  }
}

// The child answers each message, so one that stays stopped is ended by the alarm.
static void stop_and_continue(void) {
  const int queue = msgget(IPC_PRIVATE, 0600);
  long type = 1;
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setpgid(0, 0);  // an orphaned group cannot be stopped
    while (msgrcv(queue, &type, 0, 1, 0) == 0) msgsnd(queue, &(long){2}, 0, 0);
    fail("msgrcv");
  }
  for (int round = 0; round < 1500; ++round) {
    alarm(20);
    if (msgsnd(queue, &(long){1}, 0, 0) != 0 || msgrcv(queue, &type, 0, 2, 0) != 0) fail("a message");
    usleep(500);
    kill(child, round % 2 == 0 ? SIGTSTP : SIGTTIN);
    for (volatile int spins = round * 20; spins > 0;) spins = spins - 1;
    kill(child, SIGCONT);
  }
}

static void call_when_told(int attaches) {
  const int segment = shmget(IPC_PRIVATE, 1, 0600);
  void* attached = shmat(segment, NULL, 0);
  if (puts("ready") < 0 || fflush(stdout) != 0 || getchar() == EOF) fail("the pipe");
  attaches ? (void)shmat(segment, NULL, 0) : (void)shmdt(attached);
}

int main(int argc, char** words) {
  if (argc != 2) return 2;
  if (strcmp(words[1], "ignored") == 0) ignore_signals();
  if (strcmp(words[1], "ftok") == 0) make_keys();
  if (strcmp(words[1], "continue") == 0) stop_and_continue();
  if (strncmp(words[1], "shm", 3) == 0) call_when_told(strcmp(words[1], "shmat") == 0);
  return 0;
}
