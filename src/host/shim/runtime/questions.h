#pragma once

// What the shim asks the tracer at moments when a program's own seccomp filter may kill it for any call but
// futex. So a question is a private wake that finds nobody, with this for its count.

#include <linux/futex.h>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

inline constexpr uint32_t kQuestionSize = 0x4b53'3f3f;

inline bool has_own_filter() {
  const uint32_t word = 0;
  return persist(SYS_futex, &word, FUTEX_WAKE_PRIVATE, kQuestionSize) != 1;
}

}  // namespace keyspan::shim
