// Preloaded into a process that should be in Keyspan and is not: an ssh session's shell
// (packaging/sshd.conf), or a task with the environment of a program that is. Before main, the process starts
// again through `keyspan login`, as the same file with the same arguments.

#include <err.h>
#include <fcntl.h>
#include <unistd.h>

#include "early.h"
#include "restart.h"

enum { kExitKeyspanFailed = 125 };

// Takes `library` out of LD_PRELOAD, in place.
static void forget(const char* library, char** environment) {
  char** kept = environment;
  for (char** variable = environment; *variable != NULL; ++variable) {
    char* list = after(*variable, "LD_PRELOAD=");
    char* found = list;
    while (found != NULL && *found != '\0' && after(found, library) == NULL) ++found;
    if (found != NULL && *found != '\0')
      copy_text(found[-1] == ':' ? found - 1 : found, after(found, library));
    if (list == NULL || *list != '\0') *kept++ = *variable;
  }
  *kept = NULL;
}

// Gives the number of bytes, or -1. `text` gets new memory until they fit.
static long read_command_line(char** text) {
  const long file = KERNEL(open, (long)"/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
  if (file < 0) return -1;
  long room = 4096;
  long size = 0;
  do {
    room *= 4;
    *text = take_memory(room);
    size = *text != NULL ? KERNEL(pread64, file, (long)*text, room) : -1;
  } while (size == room);
  KERNEL(close, file);
  return size;
}

// The arguments that the kernel was given, or NULL. A loader that is run by name takes its own out of argv.
static char** original_arguments(void) {
  char* text = NULL;
  const long size = read_command_line(&text);
  char** words = size >= 0 ? (char**)take_memory((size + 1) * sizeof *words) : NULL;
  for (long at = 0, count = 0; words != NULL && at < size; ++at) {
    if (at == 0 || text[at - 1] == '\0') words[count++] = text + at;
  }
  return words;
}

// It runs before every other library's constructor, and so before glibc's has set `environ`. musl has set
// it, and passes no arguments.
__attribute__((constructor)) static void start_again(int argc __attribute__((unused)),
                                                     char** argv __attribute__((unused)),
                                                     char** environment) {
  if (environ != NULL) environment = environ;
  char program[PATH_MAX];
  const char* keyspan = find_keyspan();
  if (keyspan == NULL || !read_link("/proc/self/exe", program))
    err(kExitKeyspanFailed, "cannot find Keyspan");
  forget(own_library(), environment);
  const char* rest = after(program, keyspan);
  if (rest != NULL && *rest == '\0') return;
  char** arguments = original_arguments();
  if (arguments != NULL) log_in(keyspan, program, arguments, environment);
  err(kExitKeyspanFailed, "cannot start %s", keyspan);
}
