// After a line of input it makes its first call. Meanwhile a thread sets a handler by an inline call, and
// sends its signal. The handler writes a byte.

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
  long number = SYS_rt_sigaction;  // through syscall(), the handler would get a guard
  __asm__ volatile("mov $8, %%r10d; syscall"
                   : "+a"(number)
                   : "D"((long)SIGWINCH), "S"(action), "d"(0L)
                   : "rcx", "r10", "r11", "memory");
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
