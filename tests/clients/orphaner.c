// orphaner: kills a server again and again as it forks, beside other programs that come and go. Prints a line
// for each surviving child that has lost its segment.

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static void serve(int ready) {
  const int segment = shmget(IPC_PRIVATE, 1, 0600);
  const void* attached = shmat(segment, NULL, 0);
  shmctl(segment, IPC_RMID, NULL);
  for (int i = 0; i < 50; ++i) {
    if (fork() == 0) _exit(shmdt(attached) != 0 && dprintf(1, "no segment\n") > 0);
    if (i == 0 && write(ready, "", 1) != 1) abort();
  }
  pause();
}

int main(int count, char** words) {
  if (count > 1) return 0;
  for (int round = 0; round < 400; ++round) {
    int ends[2];
    char byte = 0;
    if (pipe(ends) != 0) abort();
    const pid_t server = fork();
    if (server == 0) serve(ends[1]);
    if (close(ends[1]) != 0 || read(ends[0], &byte, 1) != 1) abort();
    if (fork() == 0) _exit(execl(words[0], words[0], "passer-by", NULL));
    usleep(round * 10);
    kill(server, SIGKILL);
    if (read(ends[0], &byte, 1) != 0 || close(ends[0]) != 0) abort();
    while (wait(NULL) > 0) {
    }
  }
  return 0;
}
