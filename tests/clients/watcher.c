// Usage: watcher CASE ROUNDS. A child makes one call and stays. Its parent waits until /proc shows it asleep,
// and then expects that call to have taken effect. Prints how many rounds went wrong.

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static void await_sleep(pid_t child) {
  char path[32];
  snprintf(path, sizeof(path), "/proc/%d/stat", child);
  const int file = open(path, O_RDONLY);
  for (char line[512] = ""; strstr(line, ") S ") == NULL;) {
    memset(line, 0, sizeof(line));
    if (lseek(file, 0, SEEK_SET) != 0 || read(file, line, sizeof(line) - 1) <= 0 ||
        strstr(line, ") Z ") != NULL)
      exit(2);
  }
  close(file);
}

static bool saw_removal(pid_t child) {
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == EIDRM;
}

static bool attaches(void) {
  const int id = shmget(IPC_PRIVATE, 4096, 0600);
  const pid_t child = fork();
  if (child == 0) _exit((long)shmat(id, NULL, 0) == -1 ? 1 : pause());
  await_sleep(child);
  struct shmid_ds status;
  const bool right = shmctl(id, IPC_STAT, &status) == 0 && status.shm_nattch == 1;
  kill(child, SIGKILL);
  waitpid(child, NULL, 0);
  return shmctl(id, IPC_RMID, NULL) == 0 && right;
}

static bool waits(void) {
  const int id = semget(IPC_PRIVATE, 1, 0600);
  const pid_t child = fork();
  if (child == 0) _exit(semop(id, &(struct sembuf){0, -1, 0}, 1) == 0 ? 0 : errno);
  await_sleep(child);
  return semctl(id, 0, IPC_RMID) == 0 && saw_removal(child);
}

static bool receives(void) {
  const int id = msgget(IPC_PRIVATE, 0600);
  const pid_t child = fork();
  long message[2];
  if (child == 0) _exit(msgrcv(id, message, sizeof(long), 0, 0) >= 0 ? 0 : errno);
  await_sleep(child);
  return msgctl(id, IPC_RMID, NULL) == 0 && saw_removal(child);
}

int main(int count, char** words) {
  if (count != 3) return 2;
  bool (*const round)(void) = strcmp(words[1], "shmat") == 0   ? attaches
                              : strcmp(words[1], "semop") == 0 ? waits
                                                               : receives;
  int wrong = 0;
  for (long left = strtol(words[2], NULL, 10); left > 0; --left) wrong += !round();
  printf("%d\n", wrong);
  return 0;
}
