// After a line of input it makes its first call. Meanwhile a thread sets a handler by a raw call, and sends
// its signal. The handler writes a byte.

#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

static long action[4];  // as the kernel has it

static void handle(int signal) { write(1, &signal, 1); }

static void* interfere(void* unused) {
  usleep(300000);
  syscall(SYS_rt_sigaction, SIGWINCH, action, NULL, 8);
  syscall(SYS_tgkill, getpid(), getpid(), SIGWINCH);
  return unused;
}

int main(void) {
  signal(SIGUSR1, handle);
  syscall(SYS_rt_sigaction, SIGUSR1, NULL, action, 8);
  action[0] = (long)handle;  // in place of the guard that the shim gave it
  dprintf(1, "ready\n");
  getchar();
  pthread_t thread;
  pthread_create(&thread, NULL, interfere, NULL);
  return shmget(IPC_PRIVATE, 1, 0600) < 0;
}
