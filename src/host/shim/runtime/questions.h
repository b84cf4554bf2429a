#pragma once

// What the shim asks the tracer at moments when a program's own seccomp filter may kill it for any call but
// rt_sigaction. So a question is such a call, with a size that the kernel would refuse.

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

inline constexpr uint32_t kQuestionSize = 0x4b53'3f3f;

// The pid whose processor time a POSIX timer counts, or 0 for the caller's. Negative if there is no answer.
inline long ask_whose_time(int timer) { return persist(SYS_rt_sigaction, 0, timer, 0, kQuestionSize); }

}  // namespace keyspan::shim
