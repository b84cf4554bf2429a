// usage: locker WAY PATH KEY USES
// Gets the object with that key, and uses the path so many times: as a lock, or in a way that looks like one.
// Then it says so, and waits for a line.
#include <fcntl.h>
#include <mqueue.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

static const char *way, *path;

static int is(const char* name) { return strcmp(way, name) == 0; }

static int made(int access) {
  const int file = open(path, O_CREAT | O_EXCL | access, 0600);
  MUST(file >= 0);
  return file;
}

static void use_lock_file(void) {
  if (is("excl") || is("data")) {
    const int file = made(O_WRONLY);
    MUST(dprintf(file, "%*d\n", is("data") ? 4000 : 10, getpid()) > 0 && close(file) == 0 &&
         unlink(path) == 0);
  } else if (is("fopen")) {
    FILE* file = fopen(path, "wx");
    MUST(file != NULL && fclose(file) == 0 && remove(path) == 0);
  } else if (is("scratch")) {
    const int file = made(O_RDWR);
    MUST(unlink(path) == 0 && write(file, "x", 1) == 1 && close(file) == 0);
  } else {
    char draft[] = "/dev/shm/draftXXXXXX";
    MUST(close(mkstemp(draft)) == 0 && link(draft, path) == 0 && unlink(draft) == 0 && unlink(path) == 0);
  }
}

static void use_folder(void) {
  MUST(mkdir(path, 0700) == 0);
  if (is("folder")) {
    usleep(20000);  // for a later time of change
    MUST(chdir(path) == 0 && close(creat("part", 0600)) == 0 && unlink("part") == 0);
  }
  MUST(rmdir(path) == 0);
}

static void use_file_lock(void) {
  const int file = open(path, O_CREAT | O_WRONLY | (is("log") ? O_APPEND : O_TRUNC), 0600);
  MUST((is("lockf") ? lockf(file, F_LOCK, 0) : flock(file, is("truncate") ? LOCK_EX | LOCK_NB : LOCK_EX)) ==
       0);
  if (is("log") || is("truncate")) MUST(write(file, "x", 1) == 1 && usleep(20000) == 0);
  MUST(close(file) == 0);
}

static void use(void) {
  if (is("mkdir") || is("folder")) {
    use_folder();
  } else if (is("flock") || is("lockf") || is("log") || is("truncate")) {
    use_file_lock();
  } else if (is("mq")) {
    MUST(mq_open(strrchr(path, '/'), O_CREAT | O_RDWR, 0600, &(struct mq_attr){0, 1, 1}) >= 0);
  } else if (is("sem")) {
    MUST(sem_open(strrchr(path, '/'), O_CREAT | O_EXCL, 0600, 1) != SEM_FAILED);
  } else {
    use_lock_file();
  }
}

int main(int argc, char** argv) {
  MUST(argc == 5);
  way = argv[1];
  path = argv[2];
  if (is("mq") || is("sem")) {
    MUST(msgget(atoi(argv[3]), IPC_CREAT | 0600) >= 0);
  } else {
    MUST(shmat(shmget(atoi(argv[3]), 1, IPC_CREAT | 0600), NULL, 0) != MAP_FAILED);
  }
  for (int uses = atoi(argv[4]); uses > 0; --uses) use();
  puts("done");
  fflush(stdout);
  getchar();
  return 0;
}
