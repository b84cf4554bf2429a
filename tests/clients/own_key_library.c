// A library that makes stat by itself, as one written in Rust can.
#include <sys/stat.h>
#include <sys/syscall.h>

long library_stat(const char* path, struct stat* file) {
  long result = SYS_stat;
  __asm__ volatile("syscall" : "+a"(result) : "D"(path), "S"(file) : "rcx", "r11", "memory");
  return result;
}
