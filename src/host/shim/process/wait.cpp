// The ways to wait for a child. Each returns only once the homes know what became of the child, so that the
// parent can pass the news to another node by any route, and that node finds the child's undo applied.

#include <sys/wait.h>

#include <cstdio>

#include "shim/process/groups.h"
#include "shim/process/process.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(wait4, pid_t(pid_t, int*, int, rusage*))
KS_NEXT(waitid, int(idtype_t, id_t, siginfo_t*, int))
KS_NEXT(pclose, int(FILE*))

pid_t wait_and_settle(pid_t pid, int* status, int options, rusage* usage) {
  int own_status = 0;
  if (status == nullptr) status = &own_status;
  pid = wait_for_kernel({SYS_wait4, {pid}}).arguments[0];
  const pid_t child = next_wait4.get()(pid, status, options, usage);
  if (child > 0) settle(child, WIFSTOPPED(*status));
  return child;
}

}  // namespace

KS_EXPORT pid_t wait4(pid_t pid, int* status, int options, rusage* usage) noexcept {
  return wait_and_settle(pid, status, options, usage);
}

KS_EXPORT pid_t wait3(int* status, int options, rusage* usage) noexcept {
  return wait_and_settle(-1, status, options, usage);
}

KS_EXPORT pid_t waitpid(pid_t pid, int* status, int options) {
  return wait_and_settle(pid, status, options, nullptr);
}

KS_REPLACE_FOR_LIBC(pid_t, wait, "2.2.5", int* status) { return wait_and_settle(-1, status, 0, nullptr); }

KS_EXPORT int waitid(idtype_t type, id_t id, siginfo_t* info, int options) {
  siginfo_t own_info{};
  if (info == nullptr) info = &own_info;
  id = wait_for_kernel({SYS_waitid, {type, id}}).arguments[1];
  const int result = next_waitid.get()(type, id, info, options);
  if (result == 0 && info->si_pid != 0) settle(info->si_pid, info->si_code == CLD_STOPPED);
  return result;
}

KS_EXPORT int pclose(FILE* stream) {
  const int status = next_pclose.get()(stream);
  settle();
  return status;
}

}  // namespace keyspan::shim
