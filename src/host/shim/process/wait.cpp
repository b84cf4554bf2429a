// The ways to wait for a process group, which may have begun outside Keyspan.

#include <sys/wait.h>

#include "shim/process/groups.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(wait4, pid_t(pid_t, int*, int, rusage*))
KS_NEXT(waitid, int(idtype_t, id_t, siginfo_t*, int))

}  // namespace

KS_EXPORT pid_t wait4(pid_t pid, int* status, int options, rusage* usage) noexcept {
  return next_wait4.get()(wait_for_kernel({SYS_wait4, {pid}}).arguments[0], status, options, usage);
}

KS_EXPORT pid_t waitpid(pid_t pid, int* status, int options) {
  return next_wait4.get()(wait_for_kernel({SYS_wait4, {pid}}).arguments[0], status, options, nullptr);
}

KS_EXPORT int waitid(idtype_t type, id_t id, siginfo_t* info, int options) {
  return next_waitid.get()(type, wait_for_kernel({SYS_waitid, {type, id}}).arguments[1], info, options);
}

}  // namespace keyspan::shim
