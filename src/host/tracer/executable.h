#pragma once

// What the tracer can tell of a program without the shim from its code, which need have no symbols.

#include <sys/types.h>

namespace keyspan::tracer {

// What the program may do.
struct Traits {
  bool uses_system_v = false;
  bool has_ftok = false;
  bool waits = false;  // for children
  bool may_set_robust_unseen = false;
};

// Call it as the program starts. It also diverts glibc's pthread_mutexattr_setrobust to the shim.
Traits prepare_program(pid_t thread);

}  // namespace keyspan::tracer
