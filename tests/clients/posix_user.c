// posix-user ACTION...: a user of POSIX semaphores and shared memory. Each action prints one line.
//
//   open:NAME:FLAGS:MODE:VALUE  sem_open, where FLAGS has c for O_CREAT and x for O_EXCL
//   close, unlink:NAME, post, wait, try, value, same:NAME   on the semaphore that was opened last
//   memory:NAME                 maps memory from shm_open, and `mutex` makes a lock in it
//   attach:KEY, count:ROUNDS    adds to a counter in the segment under the semaphore; `total` prints it
//   file:PATH                   maps that file instead; flock, lockf and fcntl take and release a lock on it
//   try-flock, try-lockf, try-fcntl   the same, without waiting
//   spin                        takes a hand-made lock in the memory or the file
//   range, detach, remove:KEY   locks and unlocks some of the file's bytes; shmdt; IPC_RMID
//   alarm                       a handler interrupts whatever waits a second from now
//   free:COUNT, key             leaves so many descriptors free; prints the key of a mapped segment
//   system:LINE, popen:LINE     runs a command with an empty environment; LINE may have colons
//   fork, user:UID, umask:MASK, pause   `fork` goes on in both processes; `pause` reads a line

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static sem_t* semaphore;
static int own_file;
static void* volatile memory;
static volatile long* counter;

static const char* word(void) { return strtok(NULL, ":"); }
static long number(void) { return strtol(word(), NULL, 0); }

static long open_semaphore(void) {
  const char* name = word();
  const char* letters = word();
  const int flags = (strchr(letters, 'c') ? O_CREAT : 0) | (strchr(letters, 'x') ? O_EXCL : 0);
  const mode_t mode = flags != 0 ? number() : 0;
  const unsigned value = flags != 0 ? number() : 0;
  sem_t* opened = sem_open(name, flags, mode, value);
  if (opened != SEM_FAILED) semaphore = opened;
  return opened == SEM_FAILED ? -1 : 0;
}

static long map_memory(void) {
#ifndef WITHOUT_SHM_OPEN
  const int file = shm_open(word(), O_CREAT | O_RDWR, 0600);
  if (file < 0 || ftruncate(file, 4096) != 0) return -1;
  memory = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
#endif
  return memory == NULL || memory == MAP_FAILED ? -1 : 0;
}

static long map_file(void) {
  own_file = open(word(), O_CREAT | O_RDWR, 0600);
#ifndef WITHOUT_SHM_OPEN
  memory = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, own_file, 0);
#endif
  return own_file < 0 ? -1 : 0;
}

static long set_lock(short type, off_t length) {
  return fcntl(own_file, F_SETLKW, &(struct flock){.l_type = type, .l_len = length});
}

static void do_nothing(int signal) { (void)signal; }

static long set_alarm(void) {
  return sigaction(SIGALRM, &(struct sigaction){.sa_handler = do_nothing}, NULL) != 0 ? -1 : (long)alarm(1);
}

static long leave_free(long count) {
  enum { kLimit = 32 };
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){kLimit, kLimit});
  for (int descriptor = 3; descriptor < kLimit - count; ++descriptor) dup2(1, descriptor);
  return 0;
}

static long mapped_key(void) {
  FILE* maps = fopen("/proc/self/maps", "r");
  long key = -1;
  for (char line[512]; fgets(line, sizeof line, maps) != NULL;) {
    const char* name = strstr(line, "/SYSV");
    if (name != NULL) key = strtol(name + strlen("/SYSV"), NULL, 16);
  }
  fclose(maps);
  return key;
}

static long run_bare(int piped) {
  const char* line = strtok(NULL, "");
  clearenv();
  return piped ? pclose(popen(line, "w")) : system(line);
}

static long make_mutex(void) {
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  errno = pthread_mutex_init(memory, &shared);
  return errno != 0 ? -1 : 0;
}

static long attach(void) {
#ifndef WITHOUT_SEGMENTS
  counter = shmat(shmget(number(), sizeof *counter, IPC_CREAT | 0600), NULL, 0);
#endif
  return counter == NULL || counter == (void*)-1 ? -1 : 0;
}

static long count(void) {
  for (long rounds = number(); rounds > 0; --rounds) {
    if (sem_wait(semaphore) != 0) return -1;
    const long before = *counter;
    usleep(20);
    *counter = before + 1;
    sem_post(semaphore);
  }
  return 0;
}

static long value(void) {
  int now = 0;
  return sem_getvalue(semaphore, &now) != 0 ? -1 : now;
}

static long act(const char* action) {
  if (strcmp(action, "open") == 0) return open_semaphore();
  if (strcmp(action, "close") == 0) return sem_close(semaphore);
  if (strcmp(action, "unlink") == 0) return sem_unlink(word());
  if (strcmp(action, "post") == 0) return sem_post(semaphore);
  if (strcmp(action, "wait") == 0) return sem_wait(semaphore);
  if (strcmp(action, "try") == 0) return sem_trywait(semaphore);
  if (strcmp(action, "value") == 0) return value();
  if (strcmp(action, "same") == 0) return sem_open(word(), 0) == semaphore;
  if (strcmp(action, "memory") == 0) return map_memory();
  if (strcmp(action, "mutex") == 0) return make_mutex();
  if (strcmp(action, "spin") == 0) return __sync_lock_test_and_set((int*)memory, 1);
  if (strcmp(action, "file") == 0) return map_file();
  if (strcmp(action, "flock") == 0) return flock(own_file, LOCK_EX) != 0 ? -1 : flock(own_file, LOCK_UN);
  if (strcmp(action, "lockf") == 0) return lockf(own_file, F_LOCK, 0) != 0 ? -1 : lockf(own_file, F_ULOCK, 0);
  if (strcmp(action, "fcntl") == 0) return set_lock(F_WRLCK, 0) != 0 ? -1 : set_lock(F_UNLCK, 0);
  if (strcmp(action, "try-flock") == 0) return flock(own_file, LOCK_EX | LOCK_NB);
  if (strcmp(action, "try-lockf") == 0) return lockf(own_file, F_TLOCK, 0);
  if (strcmp(action, "try-fcntl") == 0) return fcntl(own_file, F_SETLK, &(struct flock){.l_type = F_WRLCK});
  if (strcmp(action, "range") == 0) return set_lock(F_WRLCK, 8) != 0 ? -1 : set_lock(F_UNLCK, 8);
#ifndef WITHOUT_SEGMENTS
  if (strcmp(action, "detach") == 0) return shmdt((const void*)counter);
  if (strcmp(action, "remove") == 0) return shmctl(shmget(number(), 0, 0), IPC_RMID, NULL);
#endif
  if (strcmp(action, "free") == 0) return leave_free(number());
  if (strcmp(action, "key") == 0) return mapped_key();
  if (strcmp(action, "system") == 0) return run_bare(0);
  if (strcmp(action, "popen") == 0) return run_bare(1);
  if (strcmp(action, "attach") == 0) return attach();
  if (strcmp(action, "count") == 0) return count();
  if (strcmp(action, "total") == 0) return *counter;
  if (strcmp(action, "fork") == 0) return fork() < 0 ? -1 : 0;
  if (strcmp(action, "user") == 0) return setuid(number());
  if (strcmp(action, "umask") == 0) return umask(number()) & 0;
  if (strcmp(action, "alarm") == 0) return set_alarm();
  if (strcmp(action, "pause") == 0) return getchar() == '\n' ? 0 : -1;
  abort();
}

int main(int argc, char** argv) {
  setlinebuf(stdout);
  for (int i = 1; i < argc; ++i) {
    const long result = act(strtok(argv[i], ":"));
    result < 0 ? printf("%s\n", strerrorname_np(errno)) : printf("%ld\n", result);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  return 0;
}
