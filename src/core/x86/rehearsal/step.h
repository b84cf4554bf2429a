#pragma once

// One instruction, as a rehearsal runs it. That knows more instructions than a Program has: those of calls,
// and of libc's routines for strings and numbers.

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "x86/program.h"

namespace keyspan::x86::rehearsal {

enum class Action : uint8_t {
  Plain,  // what a Program can do
  Skip,
  Push,
  Pop,
  Call,
  Return,
  JumpTo,
  JumpIfNoCount,
  Leave,
  MoveString,
  FillString,
  Widen,
  ShiftLeft,
  ShiftRight,
  ShiftRightSigned,
  RotateLeft,
  RotateRight,
  ShiftPairLeft,
  ShiftPairRight,
  ScanForward,
  ScanBack,
  CountTrailing,
  CountLeading,
  CountOnes,
  SwapBytes,
  ZeroHighBits,
  MaskToLowest,
  ResetLowest,
  AndNot,
  MultiplyPair,
  StoreControlWord,
  StoreMxcsr,

  // From here on they use vectors or masks.
  Copy,
  CopyLow,
  MergeLow,
  HighToLow,
  Broadcast,
  ZeroUppers,
  VectorAnd,
  VectorAndNot,
  VectorOr,
  VectorXor,
  VectorTernary,
  VectorAdd,
  VectorSubtract,
  Least,
  Greatest,
  Equal,
  Greater,
  CompareSigned,
  CompareUnsigned,
  TestAny,
  TestNone,
  GatherSigns,
  UnpackLow,
  UnpackHigh,
  ShuffleBytes,
  ShuffleWords,
  ShiftBytesLeft,
  ShiftBytesRight,
  AlignBytes,
  Insert,
  Extract,
  JoinMasks,
  TestMasksOr,
  TestMasksAnd,
  CompareFloats,
  DivideFloats,
  FloatToFloat,
  IntegerToFloat,
  FloatToInteger,
  Count,
};

struct Argument {
  enum class Kind : uint8_t { General, Vector, Mask, Memory };

  Kind kind = Kind::General;
  uint8_t number = 0;
  uint8_t size = 0;  // bytes
};

struct Step {
  Action action = Action::Plain;

  // Whatever the action, this has the address, its alignment, the immediate and the length. It names vectors
  // by the processor's numbers.
  Instruction instruction;
  bool is_relative = false;      // rip is still to be added to the address
  bool is_thread_local = false;  // the base of fs is

  std::array<Argument, 3> arguments{};  // the target first, and no immediate
  uint8_t count = 0;
  bool has_immediate = false;
  uint8_t element = 0;  // bytes in each element of a vector or a string
  uint8_t mask = 0;     // the register that chooses elements, if not 0
  bool zeroes = false;  // the other elements
  bool is_legacy = false;
  bool repeats = false;
  bool is_locked = false;
  bool is_quiet = false;  // a shift leaves the flags, and a comparison lets a quiet NaN pass
};

// Empty if the instruction is unknown, is one that this processor may lack, or is MFENCE or PAUSE.
std::optional<Step> decode_step(std::string_view bytes);

// Decodes each instruction once, whatever process has it and where.
class Steps {
 public:
  static constexpr size_t kLongest = 15;
  using Bytes = std::array<char, kLongest>;

  // It is valid until the next call.
  const std::optional<Step>& at(const Bytes& bytes);

 private:
  using Key = std::pair<uint64_t, uint64_t>;

  struct Known {
    Key key;
    std::optional<Step> step;
    uint32_t next = 0;  // what followed it last, which saves most searches
  };

  std::vector<Known> known_;
  absl::flat_hash_map<Key, uint32_t> places_;
  uint32_t last_ = 0;
};

}  // namespace keyspan::x86::rehearsal
