// A library that makes two calls by itself. Neither has the tracer follow its process.

#include <stddef.h>
#include <sys/syscall.h>

#define CALL(number, a, b, c)                                     \
  long result = 0;                                                \
  __asm__ volatile("xor %%r10d, %%r10d\n mov %1, %%eax\n syscall" \
                   : "=a"(result)                                 \
                   : "i"(number), "D"(a), "S"(b), "d"(c)          \
                   : "rcx", "r10", "r11", "memory");              \
  return (int)result

int wait_for(long child) { CALL(SYS_wait4, child, NULL, 0L); }

int become_sleeper(void) {
  const char* const words[] = {"/bin/sleep", "60", NULL};
  CALL(SYS_execve, words[0], words, NULL);
}
