// lodger SEGMENT HOW: attaches the segment, and says so. After a byte of input it makes a child that shares
// its memory and ends at once, and says when it has seen that end. HOW is one of:
//   vfork    the return of vfork shows it
//   clone    the same, with CLONE_VFORK
//   sibling  a pipe shows it, and the child is that of this program's parent
//   settid   a pipe shows it, and the child has the flag by which glibc's fork is known

#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static int end(void* unused) { return unused != NULL; }

int main(int count, char** words) {
  static _Alignas(16) char stack[8192];
  if (fork() != 0) {
    while (wait(NULL) > 0) continue;
    return 0;
  }
  char byte = 0;
  int life[2];
  if (count != 3 || (long)shmat(atoi(words[1]), NULL, 0) == -1 || pipe(life) != 0) return 1;
  if (write(1, "attached\n", 9) != 9 || read(0, &byte, 1) != 1) return 1;
  const char* how = words[2];
  pid_t child = 0;
  if (strcmp(how, "vfork") == 0) {
    child = vfork();  // NOLINT(bugprone-unsafe-functions)
    if (child == 0) _exit(0);
  } else if (strcmp(how, "clone") == 0) {
    child = clone(end, stack + sizeof(stack), CLONE_VM | CLONE_VFORK | SIGCHLD, NULL);
  } else {
    const int flag = strcmp(how, "sibling") == 0 ? CLONE_PARENT : CLONE_CHILD_SETTID;
    child = clone(end, stack + sizeof(stack), CLONE_VM | SIGCHLD | flag, NULL, NULL, NULL, &child);
    if (close(life[1]) != 0 || read(life[0], &byte, 1) != 0) return 1;
  }
  return child < 0 || write(1, "ended\n", 6) != 6;
}
