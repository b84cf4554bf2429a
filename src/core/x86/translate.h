#pragma once

#include <string_view>

#include "x86/program.h"

namespace keyspan::x86 {

// Some of a process's machine code.
struct Code {
  uint64_t address = 0;
  std::string_view bytes;
};

struct Translation {
  Program program;  // empty if the first instruction cannot run at a page, or would do better with it
  std::vector<uint8_t> vectors;  // the processor's numbers for Registers::vectors

  // Instructions that only load, from an address that the program cannot change. See Constant.
  std::vector<uint8_t> fixed_loads;

  bool fences = false;  // some instruction keeps later loads from passing earlier stores
  bool sweeps = false;  // the program is empty, since its loop steps along an array and also does more
  bool can_be_rehearsed = false;  // the first instruction
};

// Translates the instruction at `rip`, and what may follow it as far as that leads to more memory accesses.
// The program ends before an unknown instruction, and before any store unless it `may_store`.
Translation translate(const Code& code, uint64_t rip, bool may_store);

// One instruction by itself. A vector register that it names is added to `vectors`.
std::optional<Instruction> translate_one(const Code& code, uint64_t rip, std::vector<uint8_t>& vectors);

}  // namespace keyspan::x86
