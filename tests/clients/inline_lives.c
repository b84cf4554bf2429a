// Like inline_calls.c, but for two calls that do not make a library suspect.

#include <sys/syscall.h>

#define CALL(number)                                              \
  __asm__ volatile("xor %%r10d, %%r10d\n mov %1, %%eax\n syscall" \
                   : "=a"(result)                                 \
                   : "i"(number), "D"(a), "S"(b), "d"(c)          \
                   : "rcx", "r10", "r11", "memory")

long inline_call(long number, long a, long b, long c) {
  long result = -1;
  if (number == SYS_wait4) CALL(SYS_wait4);
  if (number == SYS_execve) CALL(SYS_execve);
  return result;
}
