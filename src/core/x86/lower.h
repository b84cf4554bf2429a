#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <string>

#include "x86/translate.h"

namespace keyspan::x86 {

// One machine instruction, calls and the stack's included, as Instructions and a transfer of control.
struct Lowered {
  enum class Transfer : uint8_t { None, Jump, Call, Return };

  // Vectors go by the processor's numbers. A transfer to a computed address begins with an Expect of that
  // address, whose immediate is left to fill in.
  absl::InlinedVector<Instruction, 3> instructions;
  Transfer transfer = Transfer::None;
  uint64_t destination = 0;  // of a direct transfer, or a JumpIf
  uint8_t length = 0;
  bool thread_local_address = false;  // its memory operand counts from the thread pointer
};

// Lowers instructions, and remembers them for as long as their bytes stay the same.
class Lowering {
 public:
  // Null if it cannot be run. The result lasts until the next call.
  const Lowered* at(const Code& code, uint64_t rip);

 private:
  struct Known {
    std::string bytes;
    Lowered lowered;
  };

  absl::flat_hash_map<uint64_t, Known> known_;
};

}  // namespace keyspan::x86
