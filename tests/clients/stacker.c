// usage: stacker WAY FILE KEY TURN ROUNDS
// Two stackers, with turns 0 and 1, take turns at adding 1 to the number at a file's start, or at appending a
// byte. Each way reaches the file or passes the turn differently.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

static const char *way, *path;
static int set, queue, turn, file = -1;
static FILE* stream;
static volatile long* mapping;

static int is(const char* name) { return strcmp(way, name) == 0; }

static void change(int number, int by, int flags) {
  MUST(semop(set, &(struct sembuf){number, by, flags}, 1) == 0);
}

static void give(int to) {
  if (is("message")) {
    MUST(msgsnd(queue, &(long){to + 1}, 0, 0) == 0);
  } else if (is("poll")) {
    MUST(semctl(set, 0, SETVAL, to + 1) == 0);
  } else {
    change(to, 1, 0);
  }
}

static void take(void) {
  if (is("message")) {
    MUST(msgrcv(queue, &(long){0}, 0, turn + 1, 0) == 0);
  } else if (is("poll")) {
    while (semctl(set, 0, GETVAL) != turn + 1) usleep(200);
  } else {
    change(turn, -1, 0);
  }
}

static long number_in(int descriptor) {
  long sum = 0;
  MUST(pread(descriptor, &sum, sizeof sum, 0) == sizeof sum);
  return sum;
}

static void add_to(int descriptor) {
  const long sum = number_in(descriptor) + 1;
  MUST(pwrite(descriptor, &sum, sizeof sum, 0) == sizeof sum);
}

static void add_by_stream(void) {
  long sum = 0;
  MUST(fseek(stream, 0, SEEK_SET) == 0 && fread(&sum, sizeof sum, 1, stream) == 1);
  ++sum;
  MUST(fseek(stream, 0, SEEK_SET) == 0 && fwrite(&sum, sizeof sum, 1, stream) == 1);
}

static void open_file(void) {
  if (is("inherited")) {
    file = 7;
  } else if (is("stdio")) {
    MUST((stream = fopen(path, "r+")) != NULL);
  } else if (is("append")) {
    MUST((file = open(path, O_WRONLY | O_APPEND)) >= 0);
  } else if (!is("reopen") && !is("exit") && !is("kill")) {
    MUST((file = open(path, O_RDWR)) >= 0);
  }
  if (is("copy")) {
    const int first = file;
    MUST(semctl(set, 0, GETVAL) >= 0 && (file = fcntl(first, F_DUPFD, 20)) >= 0 && close(first) == 0);
  }
  if (is("map") || is("map-closed"))
    MUST((mapping = mmap(NULL, sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) != MAP_FAILED);
  if (is("map-closed")) close(file);
}

// The undo passes the turn, while the file is still open.
static void add_and_end(void) {
  struct sembuf steps[] = {{turn, -1, 0}, {1 - turn, 1, 0}, {1 - turn, -1, SEM_UNDO}};
  MUST(semop(set, steps, 3) == 0 && (stream = fopen(path, "r+")) != NULL);
  add_by_stream();
  if (is("exit")) exit(0);
  fflush(stream);
  raise(SIGKILL);
}

static double seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

// Alone, it reads the whole file in each turn, and prints the microseconds for a turn's calls and for its
// read.
static int read_all(int rounds) {
  static char buffer[1 << 20];
  double in_calls = 0;
  double in_reads = 0;
  for (int round = 0; round < rounds; ++round) {
    const double start = seconds();
    take();
    give(turn);
    const double middle = seconds();
    for (off_t at = 0; pread(file, buffer, sizeof buffer, at) == sizeof buffer;) at += sizeof buffer;
    in_calls += middle - start;
    in_reads += seconds() - middle;
  }
  printf("%.1f %.1f\n", in_calls / rounds * 1e6, in_reads / rounds * 1e6);
  return 0;
}

static void add(void) {
  if (mapping != NULL) {
    *mapping = *mapping + 1;
  } else if (is("stdio")) {
    add_by_stream();
    MUST(fflush(stream) == 0);
  } else if (is("append")) {
    MUST(write(file, "x", 1) == 1);
  } else if (is("reopen")) {
    const int opened = open(path, O_RDWR);
    add_to(opened);
    MUST(close(opened) == 0);
  } else {
    add_to(file);
  }
}

int main(int argc, char** argv) {
  MUST(argc == 6);
  way = argv[1];
  path = argv[2];
  turn = atoi(argv[4]);
  MUST((set = semget(atoi(argv[3]), 2, IPC_CREAT | 0600)) >= 0);
  MUST((queue = msgget(atoi(argv[3]), IPC_CREAT | 0600)) >= 0);
  if (is("early")) open_file();
  if (turn == 0) give(0);
  MUST(semctl(set, 0, GETVAL) >= 0);
  if (!is("early")) open_file();
  const int rounds = atoi(argv[5]);
  if (is("read")) return read_all(rounds);
  for (int round = 0; round < rounds; ++round) {
    if (is("exit") || is("kill")) {
      const pid_t child = fork();
      if (child == 0) add_and_end();
      MUST(waitpid(child, NULL, 0) == child);
    } else {
      take();
      add();
      give(1 - turn);
    }
  }
  return 0;
}
