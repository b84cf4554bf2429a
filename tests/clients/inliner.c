// inliner KEY: obeys one command a line, and answers each with a number. Its calls on the segment come from
// code that neither libc nor the shim knows of.

#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 3, kCodeSize = 15, kThreads = 8 };

typedef long Call(long number, long a, long b, long c);
__attribute__((weak)) Call inline_call;

static Call* call = inline_call;
static key_t key;
static char* segment;
static volatile long handled;

static int segment_id(void) { return shmget(key, kPages * (size_t)kPage, IPC_CREAT | 0600); }
static int set_id(void) { return semget(key, 1, IPC_CREAT | 0600); }

static long attach(void) {
  segment = shmat(segment_id(), NULL, 0);
  return segment == MAP_FAILED ? -1 : 0;
}

static long attachments(void) {
  struct shmid_ds status;
  return shmctl(segment_id(), IPC_STAT, &status) == 0 ? (long)status.shm_nattch : -1;
}

static long load(const char* path) {
#ifdef WITHOUT_LOADER
  return path == NULL ? 0 : -1;
#else
  void* library = dlopen(path, RTLD_NOW);
  if (library == NULL) return -1;
  void* function = dlsym(library, "inline_call");
  if (function != NULL) call = (Call*)function;
  return 0;
#endif
}

// Writes inline_call into memory that is made in one of the ways that compilers use.
static long generate(const char* how) {
  static const char kCode[kCodeSize + 1] = "\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca\x0f\x05\xc3";
  const int all = PROT_READ | PROT_WRITE | PROT_EXEC;
  const int anonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  char* code = NULL;
  if (strcmp(how, "sealed") == 0) {
    code = memcpy(mmap(NULL, kPage, PROT_READ | PROT_WRITE, anonymous, -1, 0), kCode, kCodeSize);
    mprotect(code, kPage, PROT_READ | PROT_EXEC);
  } else if (strcmp(how, "two-views") == 0) {
    const int file = memfd_create("code", 0);
    if (ftruncate(file, kPage) != 0) return -1;
    code = mmap(NULL, kPage, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
    memcpy(mmap(NULL, kPage, PROT_WRITE, MAP_SHARED, file, 0), kCode, kCodeSize);
  } else {
    void* place = NULL;
    if (strcmp(how, "reserved") == 0) place = mmap(NULL, kPage, PROT_NONE, anonymous | MAP_NORESERVE, -1, 0);
    if (strcmp(how, "reused") == 0) place = mmap(NULL, kPage, PROT_READ, anonymous, -1, 0);
    code = memcpy(mmap(place, kPage, all, anonymous | (place ? MAP_FIXED : 0), -1, 0), kCode, kCodeSize);
  }
  call = (Call*)code;
  return 0;
}

static long take_with_undo(void) { return semop(set_id(), &(struct sembuf){0, 1, SEM_UNDO}, 1); }

static void get_set_inline(int signal) { handled = call(SYS_semget, key, signal * 0L, 0); }

// The handler starts with the registers of the shim's own call.
static long call_in_handler(void) {
  const int set = set_id();
  signal(SIGUSR1, get_set_inline);
  kill(getpid(), SIGUSR1);
  return handled - set;
}

static void* make_first_call(void* unused) { return take_with_undo() == 0 ? unused : &key; }

// Each new thread has the tracer map a stack, just as this one forks.
static long fork_amid_first_calls(void) {
  long failures = 0;
  for (int round = 0; round < 40; ++round) {
    if (fork() == 0) {
      pthread_t threads[kThreads];
      for (int i = 0; i < kThreads; ++i) pthread_create(&threads[i], NULL, make_first_call, NULL);
      for (int i = 0; i < kThreads; ++i) {
        if (fork() == 0) _exit((int)take_with_undo());
      }
      int worst = 0;
      for (int status = 0; wait(&status) > 0;) worst |= status;
      _exit(worst != 0);
    }
    int status = 0;
    wait(&status);
    failures += status != 0;
  }
  return failures;
}

static long obey(const char* verb, const char* object) {
  const long middle = (long)segment + kPage;
  if (strcmp(verb, "attach") == 0) return attach();
  if (strcmp(verb, "attachments") == 0) return attachments();
  if (strcmp(verb, "value") == 0) return semctl(set_id(), 0, GETVAL);
  if (strcmp(verb, "load") == 0) return load(object);
  if (strcmp(verb, "generate") == 0) return generate(object);
  if (strcmp(verb, "mprotect") == 0) return call(SYS_mprotect, middle, kPage, PROT_READ);
  if (strcmp(verb, "mlock") == 0) return call(SYS_mlock, middle, kPage, 0);
  if (strcmp(verb, "madvise") == 0) return call(SYS_madvise, middle, kPage, MADV_DONTFORK);
  if (strcmp(verb, "wake") == 0) return call(SYS_futex, (long)segment, FUTEX_WAKE, 1);
  if (strcmp(verb, "change") == 0) return ++*(volatile char*)segment;
  if (strcmp(verb, "sleep") == 0) return syscall(SYS_futex, segment, FUTEX_WAIT, 0, NULL);
  if (strcmp(verb, "pid") == 0) return getpid();
  if (strcmp(verb, "kill") == 0) return call(SYS_kill, atoi(object), 0, 0);
  if (strcmp(verb, "handler") == 0) return call_in_handler();
  if (strcmp(verb, "forks") == 0) return fork_amid_first_calls();
  if (strcmp(verb, "elsewhere") == 0)
    return call(SYS_mprotect, (long)aligned_alloc(kPage, kPage), kPage, PROT_READ | PROT_WRITE);
  exit(2);
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  key = atoi(argv[1]);
  char line[4096];
  while (fgets(line, sizeof line, stdin) != NULL) {
    const char* verb = strtok(line, " \n");
    printf("%ld\n", obey(verb, strtok(NULL, "\n")));
    fflush(stdout);
  }
}
