#pragma once

#include <sys/types.h>

#include "os/fd.h"

namespace keyspan::pager {

// Has the kernel kill programs just before it closes their userfaultfds, should every process that shares the
// agent's descriptors be killed at once. They would otherwise read zeros.
//
// Each program has a reader of one pipe, which sends it SIGKILL when the only writer closes. A dying table
// releases its files from the highest number down, so the writer is kept above the others. See
// journal/bugs/zeros-after-kill.md.
class KillSwitch {
 public:
  KillSwitch();

  // For as long as the result is open. It is empty if the agent has no descriptor left.
  os::Fd arm(pid_t host_pid, int userfault);

 private:
  os::Fd writer_;
};

}  // namespace keyspan::pager
