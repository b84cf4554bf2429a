#pragma once

// What the shim asks the tracer at moments when a program's own seccomp filter may kill it for any call but
// rt_sigaction. So a question is such a call, with a size that the kernel would refuse.

#include "shim/kernel.h"

namespace keyspan::shim {

inline constexpr uint32_t kQuestionSize = 0x4b53'3f3f;

enum class Question : uint8_t {
  MayMakeReportedCalls,  // given an address in libc: positive if the executable may, and is not traced
  TraceMe,
  WhoseTime,  // given a POSIX timer: the pid whose processor time it counts, or 0 for the caller's
};

// Negative if there is no answer.
inline long ask_tracer(Question question, uintptr_t about = 0) {
  return persist(SYS_rt_sigaction, question, about, 0, kQuestionSize);
}

}  // namespace keyspan::shim
