#include "x86/taint.h"

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;
using enum Operation;

constexpr int kFirstVector = 16;

bool overwrites(const Instruction& instruction) {
  const Operation operation = instruction.operation;
  if (operation == MoveVector) return instruction.target.kind == Kind::Memory || instruction.cleared != 0;
  return operation == Move || operation == MoveSigned || operation == SetIf || operation == LoadAddress ||
         operation == SpreadSign || operation == MultiplyByImmediate || operation == CombineVectors;
}

bool clears(const Instruction& instruction) {
  return (instruction.operation == Xor || instruction.operation == Subtract) &&
         instruction.source.kind == instruction.target.kind &&
         instruction.source.number == instruction.target.number;
}

}  // namespace

uint64_t Taint::bit_of(const Operand& operand) {
  if (operand.kind == Kind::Vector) return uint64_t{1} << (kFirstVector + operand.number);
  return operand.kind == Kind::Register || operand.kind == Kind::HighByte ? uint64_t{1} << operand.number : 0;
}

bool Taint::of_address(const Instruction& instruction) const {
  return (instruction.base != kNone && of({Kind::Register, instruction.base})) ||
         (instruction.index != kNone && of({Kind::Register, instruction.index}));
}

bool Taint::spread(const Instruction& instruction, bool memory) {
  const Operation operation = instruction.operation;
  const auto is_tainted = [&](const Operand& operand) {
    return operand.kind == Kind::Memory ? memory : of(operand);
  };
  const bool wide = operation >= MultiplyWide && operation <= DivideSigned;
  const bool compares = operation == CompareExchange || operation == CompareExchangePair;
  const uint64_t unnamed = wide || compares ? 1U << kRax | 1U << kRdx : 0;
  const bool reads_flags = operation == MoveIf || operation == SetIf || operation == AddWithCarry ||
                           operation == SubtractWithBorrow;
  const bool tainted =
      !clears(instruction) &&
      (is_tainted(instruction.source) || (!overwrites(instruction) && is_tainted(instruction.target)) ||
       (reads_flags && flags_) || (bits_ & unnamed) != 0 ||
       (operation == LoadAddress && of_address(instruction)) ||
       (operation == CombineVectors && of({Kind::Vector, instruction.left})));

  uint64_t results = unnamed;
  if (!wide && operation != Compare && operation != Test && operation != BitTest && operation != Expect)
    results |= bit_of(instruction.target);
  if (operation == Exchange || operation == ExchangeAdd) results |= bit_of(instruction.source);
  bits_ = tainted ? bits_ | results : bits_ & ~results;
  if (operation >= Add && operation <= CompareExchangePair && operation != Not && operation != SpreadSign &&
      operation != Exchange)
    flags_ = tainted;
  return tainted;
}

}  // namespace keyspan::x86
