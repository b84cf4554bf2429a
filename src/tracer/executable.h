#pragma once

// What the tracer can tell of a program without the shim from its file, which need have no symbols.

#include <sys/types.h>

namespace keyspan::tracer {

// A static program may if it has code for such a call, or for ftok. A dynamic one can always load some.
bool may_use_system_v(pid_t thread);

bool may_make_robust_mutexes(pid_t thread);

}  // namespace keyspan::tracer
