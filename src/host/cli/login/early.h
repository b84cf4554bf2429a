#pragma once

// For code that runs before every constructor. It may call nothing in libc: the program can have its own
// function of any name, as a sanitizer does, which is not ready yet.

#include <errno.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/syscall.h>

// As syscall.
static inline long kernel_call(const long word[7]) {
  register long r10 __asm__("r10") = word[4];
  register long r8 __asm__("r8") = word[5];
  register long r9 __asm__("r9") = word[6];
  long result = word[0];
  __asm__ volatile("syscall"
                   : "+a"(result)
                   : "D"(word[1]), "S"(word[2]), "d"(word[3]), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  if (result >= 0) return result;
  errno = (int)-result;
  return -1;
}

#define KERNEL(name, ...) kernel_call((long[7]){SYS_##name, __VA_ARGS__})

// Zeroed, or NULL. It is never freed, since an execve follows.
static inline void* take_memory(size_t size) {
  const long start = KERNEL(mmap, 0, (long)size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  return start < 0 ? NULL : (void*)start;
}

// What follows `prefix` in `text`, or NULL if it does not start so.
static inline char* after(char* text, const char* prefix) {
  for (; *prefix != '\0'; ++prefix, ++text) {
    if (*text != *prefix) return NULL;
  }
  return text;
}

// As strcpy. `from` may be a later part of `to`.
static inline void copy_text(char* to, const char* from) {
  while ((*to++ = *from++) != '\0') {
  }
}
