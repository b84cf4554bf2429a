// A process that shares its parent's memory outlives it, and so its exit detaches their segment.
// Prints whom shm_lpid then names. Unless it is given "together", an IPC_STAT comes between the two exits.

#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static int outlive(void* gate) {
  char letter = 0;
  return read(*(int*)gate, &letter, 1) != 1;
}

static int follow(void* parent) {
  while (getppid() == *(pid_t*)parent) usleep(1000);
  return 0;
}

int main(int count, char** words) {
  const int together = count > 1 && strcmp(words[1], "together") == 0;
  static _Alignas(16) char stack[1 << 16];
  static int gate[2];
  static pid_t parent;
  if (pipe(gate) != 0) return 1;
  const int segment = shmget(IPC_PRIVATE, 1, 0600);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t first = fork();
  if (first == 0) {
    parent = getpid();
    shmat(segment, NULL, 0);
    if (together) _exit(clone(follow, stack + sizeof stack, CLONE_VM | SIGCHLD, &parent) < 0);
    _exit(clone(outlive, stack + sizeof stack, CLONE_VM | SIGCHLD, gate) < 0);
  }
  waitpid(first, NULL, 0);
  struct shmid_ds status;
  if (!together && shmctl(segment, IPC_STAT, &status) != 0) return 1;
  if (write(gate[1], "", 1) != 1) return 1;
  const pid_t last = wait(NULL);
  if (last < 0 || shmctl(segment, IPC_STAT, &status) != 0) return 1;
  puts(status.shm_lpid == last ? "last" : "another");
  return shmctl(segment, IPC_RMID, NULL);
}
