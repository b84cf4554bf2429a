// dependant [asks]: at its start and at the end of its input, prints what getppid gives and what kill says of
// its first parent. With an argument it asks for a signal at that parent's death.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <unistd.h>

static void look(pid_t parent) { dprintf(1, "%d %d\n", getppid(), kill(parent, 0) == 0 ? 0 : errno); }

int main(int count, char** words) {
  (void)words;
  const pid_t parent = getppid();
  if (count > 1 && prctl(PR_SET_PDEATHSIG, SIGTERM) != 0) return 1;
  look(parent);
  while (getchar() != EOF) {
  }
  look(parent);
  return 0;
}
