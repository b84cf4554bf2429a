#pragma once

// What the shim asks the tracer at moments when a program's own seccomp filter may kill it for any call but
// rt_sigaction. So a question is such a call, with a size that the kernel would refuse.

#include <linux/futex.h>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

inline constexpr uint32_t kQuestionSize = 0x4b53'3f3f;

// The same, where a filter may allow only futex. It is a private wake that finds nobody.
inline bool has_own_filter() {
  const uint32_t word = 0;
  return persist(SYS_futex, &word, FUTEX_WAKE_PRIVATE, kQuestionSize) != 1;
}

}  // namespace keyspan::shim
