#include "x86/program.h"

#include <algorithm>
#include <bit>

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;

bool is_general(uint8_t number) { return number < 16; }

bool well_formed(const Operand& operand, size_t largest, const Registers& registers) {
  if (operand.kind == Kind::None) return true;
  if (!std::has_single_bit(operand.size) || operand.size > largest) return false;
  switch (operand.kind) {
    case Kind::Register:
    case Kind::HighByte:
      return is_general(operand.number);
    case Kind::Vector:
      return operand.number < registers.vectors.size();
    default:
      return operand.kind == Kind::Immediate || operand.kind == Kind::Memory;
  }
}

bool has_right_operands(const Instruction& instruction) {
  const Kind target = instruction.target.kind;
  const Kind source = instruction.source.kind;
  switch (instruction.operation) {
    case Operation::Nothing:
    case Operation::Finish:
    case Operation::Jump:
    case Operation::JumpIf:
      return target == Kind::None && source == Kind::None;
    case Operation::MoveVector:
      return (target == Kind::Memory && source == Kind::Vector) ||
             (target == Kind::Vector && source == Kind::Memory);
    case Operation::CombineVectors:
      return target == Kind::Vector && (source == Kind::Vector || source == Kind::Memory) &&
             instruction.condition < static_cast<uint8_t>(Combination::Count);
    case Operation::MultiplyWide:
    case Operation::MultiplyWideSigned:
    case Operation::Divide:
    case Operation::DivideSigned:
      return (target == Kind::Register || target == Kind::Memory) && instruction.target.size >= 4 &&
             source == Kind::None;
    case Operation::CompareExchangePair:
      return target == Kind::Memory && instruction.target.size >= 8 && source == Kind::None;
    case Operation::MoveSigned:
      if (source == Kind::None) return false;
      [[fallthrough]];
    default:
      return instruction.operation < Operation::MoveVector && target != Kind::None &&
             target != Kind::Vector && source != Kind::Vector &&
             (target != Kind::Memory || source != Kind::Memory);
  }
}

bool well_formed(const Instruction& instruction, size_t count, const Registers& registers) {
  const auto is_optional = [](uint8_t number, size_t limit) { return number == kNone || number < limit; };
  size_t largest = instruction.operation == Operation::CompareExchangePair ? 16 : 8;
  if (instruction.operation == Operation::MoveVector) {
    if (instruction.immediate != 0 && instruction.immediate != 8) return false;
    largest = sizeof(Vector) - instruction.immediate;
  }
  if (instruction.operation == Operation::CombineVectors) {
    if (instruction.left >= registers.vectors.size()) return false;
    largest = 16;
  }
  return has_right_operands(instruction) && well_formed(instruction.target, largest, registers) &&
         well_formed(instruction.source, largest, registers) && instruction.cleared <= sizeof(Vector) &&
         is_optional(instruction.base, 16) && is_optional(instruction.index, 16) &&
         is_optional(instruction.next, count) && is_optional(instruction.taken, count);
}

}  // namespace

const Operand* Instruction::memory() const {
  if (target.kind == Kind::Memory) return &target;
  return source.kind == Kind::Memory ? &source : nullptr;
}

bool Instruction::stores() const {
  if (operation == Operation::Exchange || operation == Operation::ExchangeAdd) return memory() != nullptr;
  return target.kind == Kind::Memory && operation != Operation::Compare && operation != Operation::Test &&
         operation != Operation::BitTest && operation != Operation::Expect &&
         (operation < Operation::MultiplyWide || operation > Operation::DivideSigned);
}

bool well_formed(const Program& program, const Registers& registers, size_t most_instructions,
                 size_t most_constants) {
  return !program.empty() && program.size() <= most_instructions && registers.vectors.size() <= kMaxVectors &&
         registers.constants.size() <= most_constants && is_safe_mxcsr(registers.mxcsr) &&
         std::ranges::all_of(program, [&](const Instruction& instruction) {
           return well_formed(instruction, program.size(), registers);
         });
}

bool stores(const Program& program) { return std::ranges::any_of(program, &Instruction::stores); }

bool has_loop(const Program& program) { return std::ranges::any_of(program, &Instruction::jumps_back); }

}  // namespace keyspan::x86
