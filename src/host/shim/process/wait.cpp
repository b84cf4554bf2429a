// The ways to wait for a child. Its process group may have begun outside Keyspan, and its exit may have
// closed a spread worker's forwarded files.

#include <sys/wait.h>

#include <cstdio>

#include "shim/files/forwarded.h"
#include "shim/process/groups.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(wait4, pid_t(pid_t, int*, int, rusage*))
KS_NEXT(waitid, int(idtype_t, id_t, siginfo_t*, int))
KS_NEXT(pclose, int(FILE*))

pid_t wait_for(pid_t pid, int* status, int options, rusage* usage) {
  const pid_t child =
      next_wait4.get()(wait_for_kernel({SYS_wait4, {pid}}).arguments[0], status, options, usage);
  if (child > 0) await_closes();
  return child;
}

}  // namespace

KS_EXPORT pid_t wait4(pid_t pid, int* status, int options, rusage* usage) noexcept {
  return wait_for(pid, status, options, usage);
}

KS_EXPORT pid_t waitpid(pid_t pid, int* status, int options) {
  return wait_for(pid, status, options, nullptr);
}

KS_REPLACE_FOR_LIBC(pid_t, wait, "2.2.5", int* status) { return wait_for(-1, status, 0, nullptr); }

KS_REPLACE_FOR_LIBC(pid_t, wait3, "2.2.5", int* status, int options, rusage* usage) {
  return wait_for(-1, status, options, usage);
}

KS_EXPORT int waitid(idtype_t type, id_t id, siginfo_t* info, int options) {
  const int result =
      next_waitid.get()(type, wait_for_kernel({SYS_waitid, {type, id}}).arguments[1], info, options);
  if (result == 0) await_closes();
  return result;
}

KS_REPLACE_FOR_LIBC(int, pclose, "2.2.5", FILE* stream) {
  const int status = next_pclose.get()(stream);
  await_closes();
  return status;
}

}  // namespace keyspan::shim
