// threader requests | master: programs whose threads come and go. The status is 0 if every call worked.

#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static int set;
static pthread_barrier_t called;

static void* call(void* lasts) {
  if (semctl(set, 0, GETVAL) != 0) exit(1);
  if (lasts == NULL) return NULL;
  pthread_barrier_wait(&called);
  for (;;) pause();
}

// More requests than a process has slots, each with a thread of its own, beside some that stay.
static int serve_requests(void) {
  pthread_t thread;
  pthread_barrier_init(&called, NULL, 2);
  for (int i = 0; i < 40; ++i) {
    pthread_create(&thread, NULL, call, "");
    pthread_barrier_wait(&called);
  }
  for (int i = 0; i < 4200; ++i) {
    if (pthread_create(&thread, NULL, call, NULL) != 0 || pthread_join(thread, NULL) != 0) return 2;
  }
  return 0;
}

static int keep_memory(void* unused) { return pause() + (unused != NULL); }

// Its old memory outlives its exec, as on some kernels that of any program with threads does.
static int launch(const char* self) {
  static _Alignas(16) char stack[1 << 16];
  setpgid(0, 0);
  if (clone(keep_memory, stack + sizeof stack, CLONE_VM | SIGCHLD, NULL) < 0) return 2;
  return execl(self, self, "worker", NULL);
}

static void* end_old_memory(void* unused) {
  while (semctl(set, 0, GETNCNT) == 0) usleep(1000);
  signal(SIGUSR1, SIG_IGN);
  kill(0, SIGUSR1);
  wait(NULL);
  pthread_t newcomer;  // at whose first call the agent looks for an exec
  pthread_create(&newcomer, NULL, call, NULL);
  pthread_join(newcomer, NULL);
  semop(set, &(struct sembuf){0, 1, 0}, 1);
  return unused;
}

int main(int count, char** words) {
  if (count != 2) return 2;
  if (strcmp(words[1], "launcher") == 0) return launch(words[0]);
  set = semget(IPC_PRIVATE, 1, 0600);
  if (strcmp(words[1], "requests") == 0) return serve_requests();
  if (strcmp(words[1], "worker") == 0) {
    pthread_t thread;
    pthread_create(&thread, NULL, end_old_memory, NULL);
    return semop(set, &(struct sembuf){0, -1, 0}, 1) != 0;
  }
  shmat(shmget(IPC_PRIVATE, 1, 0600), NULL, 0);  // so that the agent follows the child
  if (fork() == 0) return execl(words[0], words[0], "launcher", NULL);
  int status = 0;
  return wait(&status) < 0 || status != 0;
}
