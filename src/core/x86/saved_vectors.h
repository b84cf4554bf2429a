#pragma once

#include "x86/program.h"

namespace keyspan::x86 {

// A thread's vector registers, as this machine's XSAVE instruction and ptrace lay them out.
class SavedVectors {
 public:
  // Of the whole area.
  static size_t size();

  explicit SavedVectors(std::span<uint8_t> area) : area_(area) {}

  // The bytes that the machine does not have read as zeros, and are not written.
  Vector get(unsigned number) const;
  void set(unsigned number, const Vector& value);

  uint64_t mask(unsigned number) const;
  void set_mask(unsigned number, uint64_t value);

  uint16_t control_word() const;  // of the x87
  uint32_t mxcsr() const;
  void set_mxcsr(uint32_t value);

 private:
  std::span<uint8_t> area_;
};

}  // namespace keyspan::x86
