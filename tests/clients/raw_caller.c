// A static program with none of libc's code for System V calls. It says that it has started, waits for the
// end of its input, and does what its build names.
#include <stdio.h>
#include <sys/ipc.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
  setlinebuf(stdout);
  puts("ready");
  getchar();
#if defined(CALLS_semget)
  return syscall(SYS_semget, IPC_PRIVATE, 1, 0600) < 0;
#elif defined(CALLS_ftok)
  return printf("%d\n", ftok("/", 'k')) < 0;
#else
  return syscall(SYS_getpid) < 0;
#endif
}
