// parked value|zero|message ID: sleeps in one call, and prints "done" or the name of its error.
// It ignores SIGHUP. Its handler returns from SIGUSR1, sleeps for ever on SIGUSR2, and spins on SIGALRM.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <unistd.h>

static void handle(int number) {
  if (number == SIGUSR1) return;
  for (;;) {
    if (number == SIGUSR2) pause();
  }
}

int main(int argc, char** words) {
  if (argc != 3) return 2;
  signal(SIGHUP, SIG_IGN);
  signal(SIGUSR1, handle);
  signal(SIGUSR2, handle);
  signal(SIGALRM, handle);
  const int id = atoi(words[2]);
  long message[2];
  const long result = strcmp(words[1], "message") == 0
                          ? msgrcv(id, message, sizeof(long), 0, 0)
                          : semop(id, &(struct sembuf){0, strcmp(words[1], "zero") == 0 ? 0 : -1, 0}, 1);
  puts(result < 0 ? strerrorname_np(errno) : "done");
  return 0;
}
