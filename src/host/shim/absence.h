#pragma once

// A node's kernel knows only its own processes, so it reports a live one of another node as missing. After
// such a result the shim has the agent copy that process's /proc/PID, and tries again in the copy.
// Everything here is async-signal-safe.

#include <sys/syscall.h>

#include <cerrno>

#include "programs/marshal.h"

namespace keyspan::shim {

// Where the copy of a path is.
struct Mirrored {
  int error = ENOENT;  // 0 if there is one
  char path[64] = {};
};

// Call after the kernel has given ENOENT for this path. It leaves errno alone.
[[gnu::cold]] Mirrored find_mirrored(int folder, const char* path);

// `call` gives a path to a function of libc, and returns its result.
template <class Call>
auto on_any_node(int folder, const char* path, Call call) {
  const auto result = call(path);
  if constexpr (requires { result == nullptr; }) {
    if (result != nullptr || errno != ENOENT) return result;
  } else {
    if (result >= 0 || errno != ENOENT) return result;
  }
  const Mirrored copy = find_mirrored(folder, path);
  if (copy.error == 0) return call(copy.path);
  errno = copy.error;
  return result;
}

// The calls, other than the stat family, by which a program looks at a path.
constexpr bool looks_at_path(long number) {
  return number == SYS_open || number == SYS_openat || number == SYS_access || number == SYS_faccessat ||
         number == SYS_faccessat2 || number == SYS_readlink || number == SYS_readlinkat;
}

// For one of those or of the stat family: whether a folder's descriptor comes before the path.
constexpr bool takes_folder(long number) {
  return number != SYS_open && number != SYS_access && number != SYS_readlink && number != SYS_stat &&
         number != SYS_lstat;
}

// For such a call that has given ENOENT. Returns its true result, or -errno.
[[gnu::cold]] long retry_in_mirror(programs::SystemCall call);

// Whether this folder is the root of the node's /proc.
bool is_proc(int folder, const char* path);

}  // namespace keyspan::shim
