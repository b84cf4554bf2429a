#pragma once

// Serves the programs whose System V calls do not come through the preloaded shim: static ones, those whose
// loader ignores LD_PRELOAD, and inline system calls. It traces them, and steers each such call into the
// shim's own code; see abi/visit.h. Other programs are never traced.

#include <functional>

#include "os/fd.h"

namespace keyspan::tracer {

// Runs until the last process under tracer::filter has ended. The filter must have been loaded with killable
// waits. `cgroup_events` is that file of the programs' cgroup. Needs CAP_SYS_PTRACE. Throws
// std::system_error.
// Calls `on_hang_up` once, if the socket `runner` ends first.
void serve(const os::Fd& listener, const os::Fd& cgroup_events, const os::Fd& findings, int runner,
           const std::function<void()>& on_hang_up);

}  // namespace keyspan::tracer
