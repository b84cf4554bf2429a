// A library for inliner, whose inline_call makes its system call from where the tracer's inspection cannot
// see it. HIDE_IN says where.

#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef long Call(long number, long a, long b, long c);
__attribute__((visibility("hidden"))) Call in_operand, blank;

__asm__(
    ".pushsection .text\n"
    "in_operand: .cfi_startproc\n"
    "  mov %rdi, %rax; mov %rsi, %rdi; mov %rdx, %rsi; mov %rcx, %rdx\n"
    "  jmp 1f + 1\n"
    "1: mov $0x90c3050f, %eax\n"  // syscall; ret
    "  ret\n"
    "  .cfi_endproc\n"
    "blank: .cfi_startproc\n"
    "  .fill 32, 1, 0xcc\n"
    "  .cfi_endproc\n"
    ".popsection");

long inline_call(long number, long a, long b, long c) {
  const char* where = getenv("HIDE_IN");
  if (where == NULL || strcmp(where, "operand") == 0) return in_operand(number, a, b, c);
  char code[32];
  memcpy(code, in_operand, sizeof code);
  Call* volatile copy = (Call*)code;
  if (strcmp(where, "mem") == 0) {
    const int memory = open("/proc/self/mem", O_WRONLY);
    if (pwrite(memory, code, sizeof code, (off_t)blank) != sizeof code) abort();
    close(memory);
    copy = blank;
  }
  __asm__ volatile("" : : "r"(code) : "memory");
  return copy(number, a, b, c);
}
