#pragma once

// System calls for 32-bit programs that have no libc.

enum { kExit = 1, kWrite = 4 };

static long call(long number, long first, long second, long third, long fourth, long fifth) {
  __asm__ volatile("int $0x80"
                   : "+a"(number)
                   : "b"(first), "c"(second), "d"(third), "S"(fourth), "D"(fifth)
                   : "memory");
  return number;
}
