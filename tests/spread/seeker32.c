// A 32-bit program. It moves about in its standard output, which must be a regular file, and then appends
// what each call returned.

#include "call32.h"

enum { kLseek = 19, kLlseek = 140, kPread = 180, kPwrite = 181, kMmap = 192 };
enum { kSet, kCurrent, kEnd };

void begin(void) {
  struct {
    long results[9];
    long long far;
    char text[4];
  } seen = {0};
  long* next = seen.results;
  *next++ = call(kWrite, 1, (long)"....body", 8, 0, 0);
  *next++ = call(kLseek, 1, -8, kCurrent, 0, 0);
  *next++ = call(kWrite, 1, (long)"HEAD", 4, 0, 0);
  *next++ = call(kPwrite, 1, (long)"B", 1, 4, 0);
  *next++ = call(kPread, 1, (long)seen.text, sizeof seen.text, 2, 0);
  *next++ = call(kPread, 1, (long)seen.text, sizeof seen.text, 2, 1);
  *next++ = call(kLlseek, 1, 1, 5, (long)&seen.far, kSet);
  *next++ = call(kLlseek, 1, 0, 0, 0, kEnd);
  *next++ = (call(kMmap, 0, 4096, 3, 0x22, 1) & 4095) == 0;  // private and anonymous
  call(kWrite, 1, (long)&seen, sizeof seen, 0, 0);
  call(kExit, 0, 0, 0, 0, 0);
}
