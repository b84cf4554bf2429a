// The little of libc that the shim needs on the way from keyspan_visit, for the copy that runs without it.

#include <fcntl.h>
#include <gnu/libc-version.h>
#include <link.h>

#include <cstring>
#include <ctime>

#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/signals/signals_blocked.h"

extern "C" {

// There is no loader, and no shared libc.
r_debug no_loader asm("_r_debug");
const char* gnu_get_libc_version() { return ""; }
void pthread_testcancel() {}

// From the environment that the program started with. Only the start of the value is given.
char* getenv(const char* name) {
  using keyspan::shim::raw;
  static char value[32];
  const keyspan::shim::SignalsBlocked blocked;
  const keyspan::shim::DescriptorsBorrowed borrowed;
  const long file = raw(SYS_open, "/proc/self/environ", O_RDONLY | O_CLOEXEC);
  if (file < 0) return nullptr;
  const size_t name_size = strlen(name);
  char entry[2 * sizeof(value)] = {};
  char chunk[512] = {};
  size_t used = 0;
  bool found = false;
  for (long size = 0; !found && (size = raw(SYS_read, file, chunk, sizeof(chunk))) > 0;) {
    for (long i = 0; !found && i < size; ++i) {
      if (used < sizeof(entry)) entry[used++] = chunk[i];
      if (chunk[i] != '\0') continue;
      found = used > name_size && entry[name_size] == '=' && memcmp(entry, name, name_size) == 0;
      used = 0;
    }
  }
  raw(SYS_close, file);
  return found ? static_cast<char*>(memcpy(value, entry + name_size + 1, sizeof(value) - 1)) : nullptr;
}

int __getpagesize() { return keyspan::shim::kPageSize; }

int clock_gettime(clockid_t clock, timespec* time) {
  return keyspan::shim::raw(SYS_clock_gettime, clock, time);
}
}
