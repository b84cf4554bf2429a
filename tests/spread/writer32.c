// A 32-bit program. It writes in three ways, announces each write with a folder, and waits until that has
// gone.

#include "call32.h"

enum { kOpen = 5, kAccess = 33, kMkdir = 39, kWritev = 146, kSendfile = 187 };

void begin(void) {
  const long file = call(kOpen, (long)"worker", 0, 0, 0, 0);
  const long parts[] = {(long)"ab", 2, (long)"c", 1};
  long offsets[] = {0, -1};
  for (int turn = 0; turn < 60; ++turn) {
    if (turn % 3 == 0) call(kWrite, 1, (long)offsets, sizeof offsets, 0, 0);
    if (turn % 3 == 1) call(kWritev, 1, (long)parts, 2, 0, 0);
    if (turn % 3 == 2) call(kSendfile, 1, file, (long)offsets, 4, 0);
    call(kMkdir, (long)"done", 0700, 0, 0, 0);
    while (call(kAccess, (long)"done", 0, 0, 0, 0) == 0) continue;
  }
  call(kExit, 0, 0, 0, 0, 0);
}
