// A suite for one machine. `migrate WORKERS SHOTS` starts copies of itself as ./worker, deals shots to them,
// and prints a hash of the image. It gives a dead worker's shot to another. With a third argument, it only
// forks its workers.
//
// A worker says that it is ready by a signal, takes shots by its pid as the message type, computes each in
// its own part of a segment under a SEM_UNDO licence, and reports it on an inherited pipe.

#include <err.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kCells = 4096, kMostWorkers = 1024, kMostShots = 1024 };

struct shared {
  uint64_t model[kCells];
  uint64_t partial[kMostWorkers][kCells];
  int queue;
  int licences;
  int reports;  // a descriptor
};

struct order {
  long worker;
  int shot;
};

static struct shared* shared;
static int workers;
static pid_t pids[kMostWorkers];
static int shot_of[kMostWorkers];  // 0 for none
static int backlog[kMostShots];
static int backlog_size;
static int only_forks;

static long must(long result, const char* what) {
  if (result < 0) err(1, "%s", what);
  return result;
}

static void change_licences(short by) {
  must(semop(shared->licences, &(struct sembuf){0, by, SEM_UNDO}, 1), "semop");
}

static void work(int place) {
  char node[64] = "";
  must(readlink("/proc/self/ns/pid", node, sizeof node - 1), "readlink");
  dprintf(STDOUT_FILENO, "worker %d on %s\n", getpid(), node);
  must(kill(getppid(), SIGRTMIN), "kill");
  for (struct order order;;) {
    must(msgrcv(shared->queue, &order, sizeof order.shot, getpid(), 0), "msgrcv");
    change_licences(-1);
    for (int cell = 0; cell < kCells; ++cell)
      shared->partial[place][cell] = shared->model[cell * order.shot % kCells] * (cell + order.shot);
    if (access("hold", F_OK) == 0) dprintf(STDOUT_FILENO, "holding\n");
    while (access("hold", F_OK) == 0) usleep(10000);
    change_licences(1);
    must(write(shared->reports, &place, sizeof place), "write");
  }
}

static pid_t fork_worker(int place, int greetings, int deaths) {
  const pid_t pid = fork();
  if (pid != 0) return pid;
  close(greetings);
  close(deaths);
  must(semctl(shared->licences, 0, GETVAL), "semctl");
  work(place);
  return 0;
}

static pid_t start(int segment, int place) {
  char id[16], number[16], line[64];
  snprintf(id, sizeof id, "%d", segment);
  snprintf(number, sizeof number, "%d", place);
  snprintf(line, sizeof line, "exec ./worker %s %s", id, number);
  char* words[] = {"./worker", id, number, NULL};
  pid_t pid = -1;
  if (place % 4 == 0) return posix_spawn(&pid, words[0], NULL, NULL, words, environ) == 0 ? pid : -1;
  pid = fork();
  if (pid != 0) return pid;
  if (place % 4 == 1) execv(words[0], words);
  if (place % 4 == 2) execve(words[0], words, (char*[]){NULL});
  if (place % 4 == 3) execlp("sh", "sh", "-c", line, NULL);
  err(1, "exec");
}

static int place_of(pid_t pid) {
  for (int place = 0; place < workers; ++place) {
    if (pids[place] == pid) return place;
  }
  errx(1, "%d is no worker", pid);
}

static void deal(void) {
  for (int place = 0; place < workers && backlog_size > 0; ++place) {
    if (pids[place] == 0 || shot_of[place] != 0) continue;
    shot_of[place] = backlog[--backlog_size];
    must(msgsnd(shared->queue, &(struct order){pids[place], shot_of[place]}, sizeof(int), 0), "msgsnd");
  }
}

static void requeue_for_the_dead(void) {
  for (int status, pid; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    const int place = place_of(pid);
    dprintf(STDOUT_FILENO, "died %d\n", status);
    if (shot_of[place] != 0) backlog[backlog_size++] = shot_of[place];
    pids[place] = shot_of[place] = 0;
  }
}

static int signal_file(int signal) {
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, signal);
  sigprocmask(SIG_BLOCK, &only, NULL);
  return must(signalfd(-1, &only, SFD_CLOEXEC), "signalfd");
}

static uint64_t stack(int shots, int reports, int deaths) {
  static uint64_t image[kCells];
  while (backlog_size < shots) backlog[backlog_size] = backlog_size + 1, ++backlog_size;
  while (shots > 0) {
    deal();
    struct pollfd watched[] = {{reports, POLLIN}, {deaths, POLLIN}};
    must(poll(watched, 2, -1), "poll");
    if (watched[0].revents == 0) {
      must(read(deaths, &(struct signalfd_siginfo){0}, sizeof(struct signalfd_siginfo)), "read");
      requeue_for_the_dead();
      continue;
    }
    int place = 0;
    must(read(reports, &place, sizeof place), "read");
    if (shot_of[place] == 0) continue;
    for (int cell = 0; cell < kCells; ++cell) image[cell] += shared->partial[place][cell];
    shot_of[place] = 0;
    --shots;
  }
  uint64_t hash = 0;
  for (int cell = 0; cell < kCells; ++cell) hash = hash * 1000003 + image[cell];
  return hash;
}

static void lead(int shots) {
  const int segment = must(shmget(IPC_PRIVATE, sizeof *shared, 0600), "shmget");
  shared = (void*)must((long)shmat(segment, NULL, 0), "shmat");
  for (uint64_t cell = 0; cell < kCells; ++cell) shared->model[cell] = cell * cell * 2654435761 + 1500;
  shared->queue = must(msgget(IPC_PRIVATE, 0600), "msgget");
  shared->licences = must(semget(IPC_PRIVATE, 1, 0600), "semget");
  int reports[2];
  must(pipe(reports), "pipe");
  shared->reports = reports[1];
  must(semctl(shared->licences, 0, SETVAL, workers), "semctl");

  const int greetings = signal_file(SIGRTMIN);
  const int deaths = signal_file(SIGCHLD);
  for (int place = 0; place < workers; ++place)
    pids[place] = must(only_forks ? fork_worker(place, greetings, deaths) : start(segment, place), "start");
  for (int ready = 0; ready < workers; ++ready) {
    struct signalfd_siginfo greeting;
    must(read(greetings, &greeting, sizeof greeting), "read");
    place_of((pid_t)greeting.ssi_pid);
  }
  const uint64_t hash = stack(shots, reports[0], deaths);
  for (int place = 0; place < workers; ++place) {
    int status = SIGTERM;
    if (pids[place] != 0) must(kill(pids[place], SIGTERM), "kill");
    if (pids[place] != 0) must(waitpid(pids[place], &status, 0), "waitpid");
    if (status != SIGTERM) errx(1, "a worker ended with %d", status);
  }
  printf("image %lx, with %ld licences free\n", hash, must(semctl(shared->licences, 0, GETVAL), "semctl"));
  msgctl(shared->queue, IPC_RMID, NULL);
  semctl(shared->licences, 0, IPC_RMID);
  shmctl(segment, IPC_RMID, NULL);
}

int main(int count, char** words) {
  if (count < 3) errx(2, "usage: migrate WORKERS SHOTS [fork]");
  only_forks = count > 3;
  if (strcmp(words[0], "./worker") == 0) {
    shared = (void*)must((long)shmat(atoi(words[1]), NULL, 0), "shmat");
    work(atoi(words[2]));
  }
  workers = atoi(words[1]);
  if (workers > kMostWorkers || atoi(words[2]) > kMostShots) errx(2, "too many workers or shots");
  lead(atoi(words[2]));
}
