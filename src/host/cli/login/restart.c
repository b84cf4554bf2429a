#include "restart.h"

#include <dlfcn.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

const char* find_keyspan(void) {
  static char keyspan[PATH_MAX];
  char library[PATH_MAX];
  Dl_info self;
  if (dladdr((void*)find_keyspan, &self) == 0 || realpath(self.dli_fname, library) == NULL) return NULL;
  return snprintf(keyspan, sizeof keyspan, "%s/bin/keyspan", dirname(dirname(library))) < PATH_MAX ? keyspan
                                                                                                   : NULL;
}

void log_in(const char* keyspan, const char* program, char* const* arguments, char* const* environment) {
  const char* const own[] = {keyspan, "login", "--", program};
  size_t count = 0;
  while (arguments[count] != NULL) ++count;
  char* words = calloc(1, sizeof own + (count + 1) * sizeof *arguments);
  if (words == NULL) return;
  memcpy(mempcpy(words, (const void*)own, sizeof own), (const void*)arguments, count * sizeof *arguments);
  syscall(SYS_execve, keyspan, words, environment);
  free(words);
}
