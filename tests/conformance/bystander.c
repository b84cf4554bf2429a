// A static program that makes no System V call, such as a launcher or a shell. It is linked both at a fixed
// address and as position-independent code.
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 3) return EINVAL;
  const int number = atoi(argv[2]);
  if (!strcmp(argv[1], "kill")) return kill(number, SIGTERM) == 0 ? 0 : errno;
  if (!strcmp(argv[1], "getppid")) return getppid() > 0 ? 0 : ESRCH;
  // Kills the child that it has inherited, and says so on standard output once it has reaped it.
  if (kill(number, SIGKILL) != 0 || waitpid(number, NULL, 0) != number) return errno;
  return write(STDOUT_FILENO, "", 1) == 1 ? 0 : errno;
}
