#pragma once

// A node's kernel knows only its own processes, so it reports a live one of another node as missing, or
// shows the relay that delivers its signal. After such a result the shim has the agent copy that process's
// /proc/PID, and tries again in the copy.
// Everything here is async-signal-safe.

#include <sys/syscall.h>

#include <cerrno>
#include <optional>
#include <string_view>
#include <type_traits>

#include "abi/marshal.h"

namespace keyspan::shim {

inline constexpr uint64_t kProcRootInode = 1;

// Where the copy of a path is.
struct Mirrored {
  int error = ENOENT;  // 0 if there is one
  char path[64] = {};
};

// Tells the user, once a process, of a look at a live process that cannot be answered.
void warn_of_look(pid_t pid);

// Takes the first name from a path, and the slashes after it.
std::string_view take_name(const char*& path);

// Has the agent copy another node's process. `rest` is what follows the pid in the path.
Mirrored mirror(pid_t pid, const char* rest);

// Whether a call that gave this errno, or 0, has read its path, and may have been about another node's
// process.
constexpr bool may_be_mistaken(long error) {
  return error == 0 || error == ENOENT || error == ESRCH || error == EACCES;
}

// Call after the kernel has given this errno, or 0, for the path. Empty if that stands. It leaves errno
// alone.
std::optional<Mirrored> find_mirrored(int folder, const char* path, int error);

// `call` gives a path to a function of libc, and returns its result. `discard` closes what that has opened.
template <class Call, class Discard>
auto on_any_node(int folder, const char* path, Call call, Discard discard) {
  auto result = call(path);
  decltype(result) failure{};
  if constexpr (std::is_integral_v<decltype(result)>) failure = -1;
  const std::optional<Mirrored> copy = find_mirrored(folder, path, result == failure ? errno : 0);
  if (!copy) return result;
  if (result != failure) discard(result);
  if (copy->error == 0) return call(copy->path);
  errno = copy->error;
  return failure;
}

template <class Call>
auto on_any_node(int folder, const char* path, Call call) {
  return on_any_node(folder, path, call, [](auto) {});
}

// The calls, other than the stat family, by which a program looks at a path.
constexpr bool looks_at_path(long number) {
  return number == SYS_open || number == SYS_openat || number == SYS_access || number == SYS_faccessat ||
         number == SYS_faccessat2 || number == SYS_readlink || number == SYS_readlinkat ||
         number == SYS_chdir;
}

// For one of those, a stat or a removal: whether a folder's descriptor comes before the path.
constexpr bool takes_folder(long number) {
  return number != SYS_open && number != SYS_access && number != SYS_readlink && number != SYS_stat &&
         number != SYS_lstat && number != SYS_chdir && number != SYS_unlink;
}

// For such a call that has given `result`. Returns its true result, or -errno.
long review_look(programs::SystemCall call, long result);

// Whether this folder is the root of the node's /proc.
bool is_proc(int folder, const char* path);

}  // namespace keyspan::shim
