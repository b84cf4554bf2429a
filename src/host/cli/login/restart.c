#include "restart.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>

#include "early.h"

#pragma weak _r_debug  // musl has none

const char* own_library(void) {
  Dl_info self;
  if (&_r_debug == NULL) return dladdr((void*)own_library, &self) != 0 ? self.dli_fname : "";
  const struct link_map* object = _r_debug.r_map;
  while (object->l_ld != _DYNAMIC) object = object->l_next;
  return object->l_name;
}

bool read_link(const char* link, char target[PATH_MAX]) {
  const long size = KERNEL(readlink, (long)link, (long)target, PATH_MAX - 1);
  if (size >= 0) target[size] = '\0';
  return size >= 0;
}

static bool resolve(const char* path, char resolved[PATH_MAX]) {
  const long file = KERNEL(open, (long)path, O_PATH | O_CLOEXEC);
  if (file < 0) return false;
  char link[32] = "/proc/self/fd/";
  char* digit = after(link, "/proc/self/fd/");
  for (long rest = file; rest >= 10; rest /= 10) ++digit;
  for (long rest = file; *digit != '/'; rest /= 10) *digit-- = (char)('0' + rest % 10);
  const bool found = read_link(link, resolved);
  KERNEL(close, file);
  return found;
}

const char* find_keyspan(void) {
  static char path[PATH_MAX];
  if (!resolve(own_library(), path)) return NULL;
  char* prefix_end = path;
  char* last_slash = path;
  for (char* at = path; *at != '\0'; ++at) {
    if (*at != '/') continue;
    prefix_end = last_slash;
    last_slash = at;
  }
  copy_text(prefix_end, "/bin/keyspan");  // shorter than the library's name
  return path;
}

void log_in(const char* keyspan, const char* program, char* const* arguments, char* const* environment) {
  const char* const own[] = {keyspan, "login", "--", program};
  const size_t first = sizeof own / sizeof *own;
  size_t count = first;
  while (arguments[count - first] != NULL) ++count;
  const char** words = (const char**)take_memory((count + 1) * sizeof *words);
  if (words == NULL) return;
  for (size_t i = 0; i < count; ++i) words[i] = i < first ? own[i] : arguments[i - first];
  KERNEL(execve, (long)keyspan, (long)words, (long)environment);
}
