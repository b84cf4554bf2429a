// libc's functions by which a program asks its own kernel whether a process lives. stat.cpp and listings.cpp
// have the others.

#include "shim/absence.h"

#include <dirent.h>
#include <sched.h>
#include <sys/resource.h>

#include <string_view>

#include "shim/agent.h"
#include "shim/kernel.h"
#include "shim/next.h"
#include "shim/process.h"

namespace keyspan::shim {
namespace {

KS_NEXT(open, int(const char*, int, ...))
KS_NEXT(openat, int(int, const char*, int, ...))
KS_NEXT(__open_2, int(const char*, int))
KS_NEXT(__openat_2, int(int, const char*, int))
KS_NEXT(opendir, DIR*(const char*))
KS_NEXT(access, int(const char*, int))
KS_NEXT(euidaccess, int(const char*, int))
KS_NEXT(faccessat, int(int, const char*, int, int))
KS_NEXT(readlink, ssize_t(const char*, char*, size_t))
KS_NEXT(readlinkat, ssize_t(int, const char*, char*, size_t))
KS_NEXT(__readlink_chk, ssize_t(const char*, char*, size_t, size_t))
KS_NEXT(__readlinkat_chk, ssize_t(int, const char*, char*, size_t, size_t))
KS_NEXT(getpriority, int(int, id_t))
KS_NEXT(sched_getscheduler, int(pid_t))
KS_NEXT(sched_getparam, int(pid_t, sched_param*))

// The PID of /proc/PID or of a path below it, or 0.
pid_t pid_in(const char* path) {
  constexpr std::string_view kFolder = "/proc/";
  if (!std::string_view(path).starts_with(kFolder)) return 0;
  path += kFolder.size();
  while (*path == '/') ++path;
  if (*path == '0') return 0;  // the kernel takes no leading zero
  pid_t pid = 0;
  for (; *path >= '0' && *path <= '9' && pid < kOutsideParent; ++path) pid = pid * 10 + (*path - '0');
  return *path == '\0' || *path == '/' ? pid : 0;
}

void review_missing_process(pid_t pid) {
  static constinit std::atomic<pid_t> told = 0;  // a pid, so that a child of fork is told too
  if (pid <= 0 || pid >= kOutsideParent) return;
  const pid_t self = raw(SYS_getpid);
  if (told == self || !lives_elsewhere(pid) || told.exchange(self) == self) return;
  char digits[8] = {};
  char* first = std::end(digits) - 1;
  for (; pid != 0; pid /= 10) *--first = static_cast<char>('0' + pid % 10);
  warn(
      "this program looked for a process that is alive on another node, and may take it for dead: /proc and "
      "the scheduler know only this node's. Use kill(pid, 0), or kill -0 in a script. The pid is ",
      first);
}

int reviewed_for(pid_t pid, int result) {
  if (result == -1 && errno == ESRCH) review_missing_process(pid);
  return result;
}

}  // namespace

void review_missing_path(const char* path) {
  if (path != nullptr) review_missing_process(pid_in(path));
}

// The mode is in a register, so it is harmless to read when it was not passed.

KS_TWINS(int, open, open64, const char* path, int flags, mode_t mode) {
  return reviewed(next_open.get()(path, flags, mode), path);
}

KS_TWINS(int, openat, openat64, int folder, const char* path, int flags, mode_t mode) {
  return reviewed(next_openat.get()(folder, path, flags, mode), path);
}

KS_REPLACE(DIR*, opendir, const char* path) { return reviewed(next_opendir.get()(path), path); }

KS_REPLACE(int, access, const char* path, int mode) { return reviewed(next_access.get()(path, mode), path); }

KS_TWINS(int, euidaccess, eaccess, const char* path, int mode) {
  return reviewed(next_euidaccess.get()(path, mode), path);
}

KS_REPLACE(int, faccessat, int folder, const char* path, int mode, int flags) {
  return reviewed(next_faccessat.get()(folder, path, mode, flags), path);
}

KS_REPLACE(ssize_t, readlink, const char* path, char* target, size_t size) {
  return reviewed(next_readlink.get()(path, target, size), path);
}

KS_REPLACE(ssize_t, readlinkat, int folder, const char* path, char* target, size_t size) {
  return reviewed(next_readlinkat.get()(folder, path, target, size), path);
}

KS_REPLACE(int, getpriority, int kind, id_t id) {
  return reviewed_for(kind == PRIO_PROCESS ? static_cast<pid_t>(id) : 0, next_getpriority.get()(kind, id));
}

KS_REPLACE(int, sched_getscheduler, pid_t pid) {
  return reviewed_for(pid, next_sched_getscheduler.get()(pid));
}

KS_REPLACE(int, sched_getparam, pid_t pid, sched_param* parameters) {
  return reviewed_for(pid, next_sched_getparam.get()(pid, parameters));
}

// What programs built with _FORTIFY_SOURCE call.

KS_TWINS(int, __open_2, __open64_2, const char* path, int flags) {
  return reviewed(next___open_2.get()(path, flags), path);
}

KS_TWINS(int, __openat_2, __openat64_2, int folder, const char* path, int flags) {
  return reviewed(next___openat_2.get()(folder, path, flags), path);
}

KS_REPLACE(ssize_t, __readlink_chk, const char* path, char* target, size_t size, size_t capacity) {
  return reviewed(next___readlink_chk.get()(path, target, size, capacity), path);
}

KS_REPLACE(ssize_t, __readlinkat_chk, int folder, const char* path, char* target, size_t size,
           size_t capacity) {
  return reviewed(next___readlinkat_chk.get()(folder, path, target, size, capacity), path);
}

}  // namespace keyspan::shim
