// The calls by which a program chooses a descriptor's number.

#include <unistd.h>

#include <cstdio>

#include "os/standard_error.h"
#include "shim/kernel.h"
#include "shim/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(dup2, int(int, int))
KS_NEXT(dup3, int(int, int, int))
KS_NEXT(freopen, FILE*(const char*, const char*, FILE*))

int note_choice(int descriptor) {
  if (descriptor == STDERR_FILENO) os::mark_standard_error(descriptor, raw<int, int, int>);
  return descriptor;
}

}  // namespace

KS_EXPORT int dup2(int from, int to) noexcept { return note_choice(next_dup2.get()(from, to)); }

KS_EXPORT int dup3(int from, int to, int flags) noexcept {
  return note_choice(next_dup3.get()(from, to, flags));
}

KS_TWINS(FILE*, freopen, freopen64, const char* path, const char* mode, FILE* stream) {
  FILE* reopened = next_freopen.get()(path, mode, stream);
  if (reopened == stderr) note_choice(fileno(reopened));
  return reopened;
}

}  // namespace keyspan::shim
