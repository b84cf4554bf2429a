// sshd preloads this into a session's shell (see packaging/sshd.conf). Before the shell has read a line, it
// starts again through `keyspan login`, as the same file with the same arguments.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <libgen.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kExitKeyspanFailed = 125, kOwnWords = 4 };

// Not unsetenv: bash has its own, which does nothing before main.
static void forget_preload(void) {
  char** kept = environ;
  for (char** variable = environ; *variable != NULL; ++variable) {
    if (strncmp(*variable, "LD_PRELOAD=", strlen("LD_PRELOAD=")) != 0) *kept++ = *variable;
  }
  *kept = NULL;
}

__attribute__((constructor)) static void log_in(int argc, char** argv) {
  Dl_info self;
  char* keyspan = NULL;
  char* shell = realpath("/proc/self/exe", NULL);
  char** words = (char**)calloc(kOwnWords + argc + 1, sizeof *words);
  if (shell != NULL && words != NULL && dladdr((void*)log_in, &self) != 0 &&
      asprintf(&keyspan, "%s/../bin/keyspan", dirname(strdupa(self.dli_fname))) > 0) {
    char* const own[kOwnWords] = {keyspan, "login", "--", shell};
    for (int i = 0; i < kOwnWords + argc; ++i) words[i] = i < kOwnWords ? own[i] : argv[i - kOwnWords];
    forget_preload();
    execv(keyspan, words);
  }
  err(kExitKeyspanFailed, "cannot log in through Keyspan");
}
