// lodger SEGMENT HOW: attaches the segment, and says so. After a byte of input it makes a child that shares
// its memory and ends at once, and says when it has seen that end. HOW is one of:
//   vfork    the return of vfork shows it
//   clone    the same, with CLONE_VFORK
//   sibling  a pipe shows it, and the child is that of this program's parent
//   settid   a pipe shows it, and the child has the flag by which glibc's fork is known
//   elder    as sibling, but the child is made before the attach, and reads that byte itself

#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static int end(void* unused) { return unused != NULL; }

static int end_after_input(void* byte) { return read(0, byte, 1) != 1; }

int main(int count, char** words) {
  static _Alignas(16) char stack[8192];
  if (fork() != 0) {
    while (wait(NULL) > 0) continue;
    return 0;
  }
  char byte = 0;
  int life[2];
  if (count != 3 || pipe(life) != 0) return 1;
  const char* how = words[2];
  pid_t child = 0;
  if (strcmp(how, "elder") == 0)
    child = clone(end_after_input, stack + sizeof(stack), CLONE_VM | SIGCHLD | CLONE_PARENT, &byte);
  if ((long)shmat(atoi(words[1]), NULL, 0) == -1) return 1;
  if (write(1, "attached\n", 9) != 9 || (child == 0 && read(0, &byte, 1) != 1)) return 1;
  if (strcmp(how, "vfork") == 0) {
    child = vfork();  // NOLINT(bugprone-unsafe-functions)
    if (child == 0) _exit(0);
  } else if (strcmp(how, "clone") == 0) {
    child = clone(end, stack + sizeof(stack), CLONE_VM | CLONE_VFORK | SIGCHLD, NULL);
  } else {
    const int flag = strcmp(how, "sibling") == 0 ? CLONE_PARENT : CLONE_CHILD_SETTID;
    if (child == 0)
      child = clone(end, stack + sizeof(stack), CLONE_VM | SIGCHLD | flag, NULL, NULL, NULL, &child);
    if (close(life[1]) != 0 || read(life[0], &byte, 1) != 0) return 1;
  }
  return child < 0 || write(1, "ended\n", 6) != 6;
}
