#pragma once

// What the shim asks the tracer at moments when a program's own seccomp filter may kill it for any call but
// futex. So a question is a private wake that finds nobody, with this for its count.

#include <linux/futex.h>

#include "shim/runtime/kernel.h"

namespace keyspan::shim {

inline constexpr uint32_t kQuestionSize = 0x4b53'3f3f;

enum class Question : uint8_t {
  LacksOwnFilter,
  // Whether the nearest of the process and its forebears that was started with KEYSPAN_SAVES chose strict.
  InheritsStrictSaves,
  // The first 7 bytes of what the program was started with in one of kAskedVariables, or 0. The program
  // itself may have lost the right to read that.
  Variable,
  KeepProgram,  // see tracer::Diversions
};

inline constexpr char kAskedVariables[][16] = {"KEYSPAN_SAVES", "KEYSPAN_LOCKS"};

inline long ask_tracer(Question question, size_t index = 0) {
  const uint32_t word = 0;
  return persist(SYS_futex, &word, FUTEX_WAKE_PRIVATE, kQuestionSize, static_cast<long>(question), index);
}

inline bool has_own_filter() { return ask_tracer(Question::LacksOwnFilter) != 1; }

}  // namespace keyspan::shim
