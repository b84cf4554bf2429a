#include "shim/proc/handles.h"

#include "shim/proc/absence.h"
#include "shim/process/process.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {

long call_targets_kernel(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  const auto process = static_cast<pid_t>(a);
  const long result = marked(call.number, a, b, c);
  if (result != -ESRCH || !lives_elsewhere(process)) return result;
  if (call.number == SYS_pidfd_open) return -ENOSYS;  // as before Linux 5.3, so libraries fall back to kill
  if (static_cast<pid_t>(b) == process && static_cast<int>(c) == 0) return send_signal(process, 0);
  warn_of_look(process);
  return -EPERM;
}

KS_REPLACE_FOR_LIBC(int, tgkill, "2.30", pid_t process, pid_t thread, int signal) {
  return to_libc(call_targets_kernel({SYS_tgkill, {process, thread, signal}}));
}

KS_REPLACE_FOR_LIBC(int, pidfd_open, "2.36", pid_t process, unsigned flags) {
  return to_libc(call_targets_kernel({SYS_pidfd_open, {process, flags}}));
}

}  // namespace keyspan::shim
