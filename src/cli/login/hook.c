// Preloaded into a process that should be in Keyspan and is not: an ssh session's shell
// (packaging/sshd.conf), or a task with the environment of a program that is. Before main, the process starts
// again through `keyspan login`, as the same file with the same arguments.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kExitKeyspanFailed = 125, kOwnWords = 4 };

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

__attribute__((constructor)) static void log_in(int argc, char** argv) {
  Dl_info self;
  char library[PATH_MAX];
  char program[PATH_MAX];
  char* keyspan = NULL;
  char** words = (char**)calloc(kOwnWords + argc + 1, sizeof *words);
  if (words == NULL || dladdr((void*)log_in, &self) == 0 || realpath(self.dli_fname, library) == NULL ||
      realpath("/proc/self/exe", program) == NULL ||
      asprintf(&keyspan, "%s/bin/keyspan", dirname(dirname(library))) < 0) {
    err(kExitKeyspanFailed, "cannot find Keyspan");
  }
  forget(self.dli_fname);
  if (strcmp(program, keyspan) != 0) {
    char* const own[kOwnWords] = {keyspan, "login", "--", program};
    for (int i = 0; i < kOwnWords + argc; ++i) words[i] = i < kOwnWords ? own[i] : argv[i - kOwnWords];
    execv(keyspan, words);
    err(kExitKeyspanFailed, "cannot start %s", keyspan);
  }
  free(keyspan);
  free((void*)words);
}
