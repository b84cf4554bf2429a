// One function that makes any system call by itself. It is built into a program, and as a shared library.

long inline_call(long number, long a, long b, long c) {
  register long d __asm__("r10") = 0;
  __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(d) : "rcx", "r11", "memory");
  return number;
}
