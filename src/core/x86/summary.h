#pragma once

#include "x86/translate.h"

namespace keyspan::x86 {

// What any instruction does to the general registers, the flags and memory, whether or not it can be run.
struct Summary {
  enum class Store : uint8_t {
    None,
    Certain,   // to `place`
    Possible,  // within `place`
    Repeated,  // rcx times `size` bytes at rdi
    Anywhere,
  };

  std::optional<Instruction> runnable;
  uint8_t length = 0;

  // A bit for each register. One that is only partly or perhaps written is read too.
  uint16_t reads = 0;
  uint16_t writes = 0;

  uint32_t flags_read = 0;
  uint32_t flags_changed = 0;
  uint32_t flags_defined = 0;  // of those

  Store store = Store::None;
  Instruction place;  // only its address
  uint8_t size = 0;
};

// Empty if the instruction is not in `code`, or may lead anywhere but to the next one or by a plain jump.
std::optional<Summary> summarize(const Code& code, uint64_t rip);

}  // namespace keyspan::x86
