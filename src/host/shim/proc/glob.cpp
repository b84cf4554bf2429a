// libc's glob looks at paths past the shim, unless it is given the functions to use.

#include <dirent.h>
#include <glob.h>
#include <sys/stat.h>

#include "shim/locks/named_semaphores.h"
#include "shim/proc/absence.h"
#include "shim/proc/space_listing.h"
#include "shim/process/process.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

using OnError = int(const char*, int);

KS_NEXT(glob, int(const char*, int, OnError*, glob_t*))

bool names_process(const char* pattern) {
  return take_name(pattern).empty() && take_name(pattern) == "proc" &&
         (lists_key_space() || pid_named(take_name(pattern)) != 0);
}

int glob_on_any_node(const char* pattern, int flags, OnError* on_error, glob_t* found) {
  if (pattern != nullptr && std::string_view(pattern).starts_with(kSemaphoreFolder)) show_semaphores();
  if (pattern == nullptr || found == nullptr || (flags & GLOB_ALTDIRFUNC) != 0 || !names_process(pattern))
    return next_glob.get()(pattern, flags, on_error, found);
  found->gl_opendir = [](const char* path) -> void* { return opendir(path); };
  found->gl_readdir = [](void* folder) { return readdir(static_cast<DIR*>(folder)); };
  found->gl_closedir = [](void* folder) { closedir(static_cast<DIR*>(folder)); };
  found->gl_stat = stat;
  found->gl_lstat = lstat;
  const int result = next_glob.get()(pattern, flags | GLOB_ALTDIRFUNC, on_error, found);
  found->gl_flags &= ~GLOB_ALTDIRFUNC;
  return result;
}

}  // namespace

KS_REPLACE_FOR_LIBC(int, glob, "2.27", const char* pattern, int flags, OnError* on_error, glob_t* found) {
  return glob_on_any_node(pattern, flags, on_error, found);
}

KS_REPLACE_FOR_LIBC(int, glob64, "2.27", const char* pattern, int flags, OnError* on_error, glob_t* found) {
  return glob_on_any_node(pattern, flags, on_error, found);
}

}  // namespace keyspan::shim
