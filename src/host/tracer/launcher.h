#pragma once

// The process that started `keyspan run`, which the first program takes for its parent.

#include <sys/types.h>

namespace keyspan::tracer {

// `id` is what the program knows it by.
void watch_launcher(pid_t launcher, pid_t id);

// What getppid gives in place of the kernel's 0.
pid_t outside_parent();

}  // namespace keyspan::tracer
