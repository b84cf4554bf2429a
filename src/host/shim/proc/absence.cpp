// libc's functions by which a program asks its own kernel whether a process lives. stat.cpp, listings.cpp,
// process_list.cpp and scheduling.cpp have the others.

#include "shim/proc/absence.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <string_view>

#include "shim/ipc/seat.h"
#include "shim/proc/held_copies.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/numbered_path.h"

namespace keyspan::shim {
namespace {

KS_NEXT(open, int(const char*, int, ...))
KS_NEXT(openat, int(int, const char*, int, ...))
KS_NEXT(__open_2, int(const char*, int))
KS_NEXT(__openat_2, int(int, const char*, int))
KS_NEXT(access, int(const char*, int))
KS_NEXT(euidaccess, int(const char*, int))
KS_NEXT(faccessat, int(int, const char*, int, int))
KS_NEXT(readlink, ssize_t(const char*, char*, size_t))
KS_NEXT(readlinkat, ssize_t(int, const char*, char*, size_t))
KS_NEXT(__readlink_chk, ssize_t(const char*, char*, size_t, size_t))
KS_NEXT(__readlinkat_chk, ssize_t(int, const char*, char*, size_t, size_t))

// Not inlined, so that a path without a number needs little stack.
[[gnu::noinline]] bool leads_to_proc(int folder, std::string_view path) {
  char copy[256] = ".";
  if (path.size() >= sizeof(copy)) return false;
  std::memcpy(copy, path.data(), path.size());
  return is_proc(folder, copy);
}

// In a /proc that the program has mounted, these files show the kernel's sealed IPC namespace.
[[gnu::noinline]] std::optional<Mirrored> find_ipc_file(std::string_view path) {
  constexpr std::string_view kProc = "/proc/";
  constexpr std::string_view kStarts[] = {"/proc/sysvipc/", "/proc/sys/kernel/msg", "/proc/sys/kernel/sem",
                                          "/proc/sys/kernel/shm"};
  Mirrored copy{.error = 0};
  struct statx folder{};
  if (std::ranges::none_of(kStarts, [&](std::string_view start) { return path.starts_with(start); }) ||
      sizeof(warden::kIpcViewPath) + path.size() > sizeof(copy.path) || may_have_own_filter() ||
      marked(SYS_statx, AT_FDCWD, "/proc/sysvipc", AT_STATX_DONT_SYNC, 0, &folder) != 0 ||
      (folder.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
    return std::nullopt;
  path.remove_prefix(kProc.size());
  std::ranges::copy(path, stpcpy(copy.path, warden::kIpcViewPath));
  if (marked(SYS_access, copy.path, F_OK) != 0 || is_beyond_cluster()) return std::nullopt;
  return copy;
}

template <class Call>
int open_on_any_node(int folder, const char* path, Call call) {
  return on_any_node(folder, path, call, [](int descriptor) { raw(SYS_close, descriptor); });
}

}  // namespace

void warn_of_look(pid_t pid) {
  static constinit std::atomic<pid_t> told = 0;  // a pid, so that a child of fork is told too
  const pid_t self = raw(SYS_getpid);
  if (told.exchange(self) == self) return;
  warn(
      "this program asked for something that only a process's own node can tell, and may take that process "
      "for "
      "dead. It is alive on another node, as kill(pid, 0) and /proc/PID/stat show. The pid is ",
      NumberedPath("", pid).text);
}

std::string_view take_name(const char*& path) {
  const char* start = path;
  while (*path != '\0' && *path != '/') ++path;
  const std::string_view name(start, path);
  while (*path == '/') ++path;
  return name;
}

Mirrored mirror(pid_t pid, const char* rest) {
  if (const long result = mirror_process(pid); result != 0)
    return {.error = result == -ESRCH ? ENOENT : static_cast<int>(-result)};
  std::string_view entry = take_name(rest);
  while (entry == ".") entry = take_name(rest);
  if (*rest != '\0' || !(entry.empty() || warden::is_mirrored(entry))) {
    if (entry != "environ" && entry != "ctty") warn_of_look(pid);  // ps tries these, and does without
    return {.error = EACCES};
  }
  expect_held_copies();
  Mirrored copy{.error = 0};
  char* end = stpcpy(copy.path, NumberedPath(warden::kMirrorPath, pid).text);
  const auto append = [&](std::string_view part) {
    *end++ = '/';
    for (const char letter : part) *end++ = letter;
  };
  if (warden::is_mirrored_link(entry)) append(warden::kOwnersFolder);
  append(entry);
  return copy;
}

bool is_proc(int folder, const char* path) {
  struct stat given{};
  struct stat proc{};
  return marked(SYS_newfstatat, folder, path, &given, 0) == 0 && given.st_ino == kProcRootInode &&
         marked(SYS_stat, "/proc", &proc) == 0 && given.st_dev == proc.st_dev && given.st_ino == proc.st_ino;
}

std::optional<Mirrored> find_mirrored(int folder, const char* path, int error) {
  if (path == nullptr || !may_be_mistaken(error)) return std::nullopt;
  if (const std::optional<Mirrored> copy = error == 0 ? find_ipc_file(path) : std::nullopt) return copy;
  const auto found = [](const Mirrored& copy) {
    note_own_look();
    return std::optional(copy);
  };
  if (const std::optional<Mirrored> newest = renew_in_folder(folder, path)) return found(*newest);
  // Most looks succeed, and should not pay a system call for each number in their path.
  bool likely = true;
  for (const char* rest = path; *rest != '\0';) {
    const std::string_view name = take_name(rest);
    const pid_t pid = likely || error != 0 ? pid_named(name) : 0;
    if (pid != 0 && leads_to_proc(folder, {path, name.begin()}))
      return has_own_task(pid) || !is_elsewhere(pid) ? std::nullopt : found(mirror(pid, rest));
    if (name != ".") likely = name == "proc";
  }
  return std::nullopt;
}

long review_look(programs::SystemCall call, long result) {
  auto& [a, b, c, d, e, f] = call.arguments;
  const bool has_folder = takes_folder(call.number);
  long& path = has_folder ? b : a;
  const std::optional<Mirrored> copy =
      find_mirrored(has_folder ? static_cast<int>(a) : AT_FDCWD, reinterpret_cast<const char*>(path),
                    failed(result) ? static_cast<int>(-result) : 0);
  if (!copy) return result;
  if (!failed(result) && (call.number == SYS_open || call.number == SYS_openat)) raw(SYS_close, result);
  if (copy->error != 0) return -copy->error;
  path = reinterpret_cast<long>(copy->path);
  return marked(call.number, a, b, c, d, e);
}

// The mode is in a register, so it is harmless to read when it was not passed.

KS_TWINS(int, open, open64, const char* path, int flags, mode_t mode) {
  return open_on_any_node(AT_FDCWD, path,
                          [&](const char* name) { return next_open.get()(name, flags, mode); });
}

KS_TWINS(int, openat, openat64, int folder, const char* path, int flags, mode_t mode) {
  return open_on_any_node(folder, path,
                          [&](const char* name) { return next_openat.get()(folder, name, flags, mode); });
}

KS_REPLACE_FOR_LIBC(int, access, "2.2.5", const char* path, int mode) {
  return on_any_node(AT_FDCWD, path, [&](const char* name) { return next_access.get()(name, mode); });
}

KS_TWINS(int, euidaccess, eaccess, const char* path, int mode) {
  return on_any_node(AT_FDCWD, path, [&](const char* name) { return next_euidaccess.get()(name, mode); });
}

KS_REPLACE(int, faccessat, int folder, const char* path, int mode, int flags) {
  return on_any_node(folder, path,
                     [&](const char* name) { return next_faccessat.get()(folder, name, mode, flags); });
}

KS_REPLACE(ssize_t, readlink, const char* path, char* target, size_t size) {
  return on_any_node(AT_FDCWD, path,
                     [&](const char* name) { return next_readlink.get()(name, target, size); });
}

KS_REPLACE(ssize_t, readlinkat, int folder, const char* path, char* target, size_t size) {
  return on_any_node(folder, path,
                     [&](const char* name) { return next_readlinkat.get()(folder, name, target, size); });
}

// What programs built with _FORTIFY_SOURCE call.

KS_TWINS(int, __open_2, __open64_2, const char* path, int flags) {
  return open_on_any_node(AT_FDCWD, path, [&](const char* name) { return next___open_2.get()(name, flags); });
}

KS_TWINS(int, __openat_2, __openat64_2, int folder, const char* path, int flags) {
  return open_on_any_node(folder, path,
                          [&](const char* name) { return next___openat_2.get()(folder, name, flags); });
}

KS_REPLACE(ssize_t, __readlink_chk, const char* path, char* target, size_t size, size_t capacity) {
  return on_any_node(AT_FDCWD, path, [&](const char* name) {
    return next___readlink_chk.get()(name, target, size, capacity);
  });
}

KS_REPLACE(ssize_t, __readlinkat_chk, int folder, const char* path, char* target, size_t size,
           size_t capacity) {
  return on_any_node(folder, path, [&](const char* name) {
    return next___readlinkat_chk.get()(folder, name, target, size, capacity);
  });
}

}  // namespace keyspan::shim
