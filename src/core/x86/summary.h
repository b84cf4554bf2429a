#pragma once

#include "x86/translate.h"

namespace keyspan::x86 {

// What any instruction does to the general registers, whether or not it can be run.
struct Summary {
  std::optional<Instruction> runnable;
  uint8_t length = 0;
  uint16_t writes = 0;  // a bit for each register
};

// Empty if the instruction is not in `code`, or may lead anywhere but to the next one or by a plain jump.
std::optional<Summary> summarize(const Code& code, uint64_t rip);

}  // namespace keyspan::x86
