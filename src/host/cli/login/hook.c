// Preloaded into a process that should be in Keyspan and is not: an ssh session's shell
// (packaging/sshd.conf), or a task with the environment of a program that is. Before main, the process starts
// again through `keyspan login`, as the same file with the same arguments.

#include <argz.h>
#include <dlfcn.h>
#include <err.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "restart.h"

enum { kExitKeyspanFailed = 125 };

static const char kPreload[] = "LD_PRELOAD=";

// Takes `library` out of LD_PRELOAD, in place. Not by setenv: bash has its own, which does nothing before
// main.
static void forget(const char* library, char** environment) {
  char** kept = environment;
  for (char** variable = environment; *variable != NULL; ++variable) {
    char* found = strncmp(*variable, kPreload, strlen(kPreload)) == 0 ? strstr(*variable, library) : NULL;
    if (found != NULL) {
      const char* rest = found + strlen(library);
      memmove(found[-1] == ':' ? found - 1 : found, rest, strlen(rest) + 1);
    }
    if (strcmp(*variable, kPreload) != 0) *kept++ = *variable;
  }
  *kept = NULL;
}

// The arguments that the kernel was given, or NULL. A loader that is run by name takes its own out of argv.
static char** original_arguments(void) {
  FILE* file = fopen("/proc/self/cmdline", "re");
  char* text = NULL;
  size_t size = 0;
  if (file == NULL) return NULL;
  char* word = NULL;
  size_t room = 0;
  error_t error = 0;
  while (error == 0 && getdelim(&word, &room, '\0', file) > 0) error = argz_add(&text, &size, word);
  free(word);
  char** words = error == 0 && feof(file) ? (char**)calloc(argz_count(text, size) + 1, sizeof *words) : NULL;
  fclose(file);
  if (words == NULL) {
    free(text);
    return NULL;
  }
  argz_extract(text, size, words);
  return words;
}

// It runs before every other library's constructor, and so before libc's has set `environ`.
__attribute__((constructor)) static void start_again(int argc __attribute__((unused)),
                                                     char** argv __attribute__((unused)),
                                                     char** environment) {
  Dl_info self;
  char program[PATH_MAX];
  const char* keyspan = find_keyspan();
  if (keyspan == NULL || dladdr((void*)start_again, &self) == 0 ||
      realpath("/proc/self/exe", program) == NULL)
    err(kExitKeyspanFailed, "cannot find Keyspan");
  forget(self.dli_fname, environment);
  if (strcmp(program, keyspan) == 0) return;
  char** arguments = original_arguments();
  if (arguments != NULL) log_in(keyspan, program, arguments, environment);
  err(kExitKeyspanFailed, "cannot start %s", keyspan);
}
