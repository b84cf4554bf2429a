// A 32-bit program that needs no 32-bit libraries.
//
//   subject32 call NUMBER [FIRST]   makes that call, and exits with its errno
//   subject32 exec PROGRAM ...      becomes that program

enum { kExit = 1, kExecve = 11 };

static long call(long number, long first, long second, long third) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}

static long number_in(const char* text) {
  long number = 0;
  while (text != 0 && *text != '\0') number = number * 10 + (*text++ - '0');
  return number;
}

__asm__(".globl _start\n_start: push %esp\n call run");

void run(long* stack) {
  const long count = stack[0];
  char** arguments = (char**)(stack + 1);
  const long result = arguments[1][0] == 'e' ? call(kExecve, (long)arguments[2], (long)(arguments + 2),
                                                    (long)(arguments + count + 1))
                                             : call(number_in(arguments[2]), number_in(arguments[3]), 0, 0);
  call(kExit, result < 0 ? -result : 0, 0, 0);
}
