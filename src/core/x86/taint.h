#pragma once

#include "x86/program.h"

namespace keyspan::x86 {

// Which registers hold values that came from shared memory. It is only a guide: see explore().
class Taint {
 public:
  bool of(const Operand& operand) const { return (bits_ & bit_of(operand)) != 0; }
  bool flags() const { return flags_; }
  bool of_address(const Instruction& instruction) const;

  // Follows one instruction, whose memory operand may be tainted. Returns whether its result is.
  bool spread(const Instruction& instruction, bool memory);

 private:
  static uint64_t bit_of(const Operand& operand);

  uint64_t bits_ = 0;  // the general registers, and then the vectors
  bool flags_ = false;
};

}  // namespace keyspan::x86
