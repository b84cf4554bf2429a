// Preloaded into a process that should be in Keyspan and is not: an ssh session's shell
// (packaging/sshd.conf), or a task with the environment of a program that is. Before main, the process starts
// again through `keyspan login`, as the same file with the same arguments.

#include <dlfcn.h>
#include <err.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "restart.h"

enum { kExitKeyspanFailed = 125 };

static const char kPreload[] = "LD_PRELOAD=";

// Takes `library` out of LD_PRELOAD, in place. Not by setenv: bash has its own, which does nothing before
// main.
static void forget(const char* library) {
  char** kept = environ;
  for (char** variable = environ; *variable != NULL; ++variable) {
    char* found = strncmp(*variable, kPreload, strlen(kPreload)) == 0 ? strstr(*variable, library) : NULL;
    if (found != NULL) {
      const char* rest = found + strlen(library);
      memmove(found[-1] == ':' ? found - 1 : found, rest, strlen(rest) + 1);
    }
    if (strcmp(*variable, kPreload) != 0) *kept++ = *variable;
  }
  *kept = NULL;
}

__attribute__((constructor)) static void start_again(int argc __attribute__((unused)), char** argv) {
  Dl_info self;
  char program[PATH_MAX];
  const char* keyspan = find_keyspan();
  if (keyspan == NULL || dladdr((void*)start_again, &self) == 0 ||
      realpath("/proc/self/exe", program) == NULL)
    err(kExitKeyspanFailed, "cannot find Keyspan");
  forget(self.dli_fname);
  if (strcmp(program, keyspan) == 0) return;
  log_in(keyspan, program, argv, environ);
  err(kExitKeyspanFailed, "cannot start %s", keyspan);
}
