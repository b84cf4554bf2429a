#include "x86/lower.h"

#include "x86/decode.h"

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;
using Transfer = Lowered::Transfer;
using enum Operation;

constexpr size_t kMostKnown = 16384;
constexpr Operand kWord{Kind::Memory, 0, 8};
constexpr Operand kNumber{Kind::Immediate, 0, 8};

constexpr Operand whole(uint8_t number) { return {Kind::Register, number, 8}; }

Instruction move_stack(int64_t distance) {
  return {.operation = LoadAddress, .target = whole(kRsp), .base = kRsp, .displacement = distance};
}

void push(Lowered& lowered, Operand source, int64_t immediate = 0) {
  lowered.instructions.push_back({.operation = Move,
                                  .target = kWord,
                                  .source = source,
                                  .base = kRsp,
                                  .displacement = -8,
                                  .immediate = immediate});
  lowered.instructions.push_back(move_stack(-8));
}

void pop(Lowered& lowered, uint8_t number) {
  lowered.instructions.push_back({.operation = Move, .target = whole(number), .source = kWord, .base = kRsp});
  lowered.instructions.push_back(move_stack(8));
}

std::optional<uint8_t> register_of(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER ? general_number(operand.reg.value) : std::nullopt;
}

bool aim(const ZydisDecodedOperand& operand, uint64_t next, Lowered& lowered) {
  if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
    lowered.destination = next + operand.imm.value.s;
    return true;
  }
  Instruction& check = lowered.instructions.emplace_back(Instruction{Expect, kWord, kNumber});
  if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) return set_address(operand, next, check);
  check.target = whole(register_of(operand).value_or(kNone));
  return check.target.number != kNone;
}

// False unless it is one of those that use the stack or jump unconditionally.
bool lower_control(const Decoded& decoded, uint64_t next, Lowered& lowered) {
  const auto& [head, operands] = decoded;
  if ((head.attributes & ZYDIS_ATTRIB_HAS_OPERANDSIZE) != 0 || head.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR)
    return false;
  const std::optional<uint8_t> number = register_of(operands[0]);
  switch (head.mnemonic) {
    case ZYDIS_MNEMONIC_PUSH:
      if (number) push(lowered, whole(*number));
      if (operands[0].type == ZYDIS_OPERAND_TYPE_IMMEDIATE) push(lowered, kNumber, operands[0].imm.value.s);
      return !lowered.instructions.empty();
    case ZYDIS_MNEMONIC_POP:
      if (number && number != kRsp) pop(lowered, *number);
      return !lowered.instructions.empty();
    case ZYDIS_MNEMONIC_LEAVE:
      lowered.instructions.push_back({Move, whole(kRsp), whole(kRbp)});
      pop(lowered, kRbp);
      return true;
    case ZYDIS_MNEMONIC_JMP:
      lowered.transfer = Transfer::Jump;
      return aim(operands[0], next, lowered);
    case ZYDIS_MNEMONIC_CALL:
      lowered.transfer = Transfer::Call;
      if (!aim(operands[0], next, lowered)) return false;
      push(lowered, kNumber, static_cast<int64_t>(next));
      return true;
    case ZYDIS_MNEMONIC_RET:
      lowered.transfer = Transfer::Return;
      lowered.instructions = {{.operation = Expect, .target = kWord, .source = kNumber, .base = kRsp},
                              move_stack(8)};
      return head.operand_count_visible == 0;
    default:
      return false;
  }
}

std::optional<Lowered> lower(Decoded decoded, uint64_t rip) {
  Lowered lowered{.length = decoded.head.length};
  const uint64_t next = rip + lowered.length;
  if (lower_control(decoded, next, lowered)) return lowered;
  if (lowered.transfer != Transfer::None) return std::nullopt;
  // To compilers it only spoils the upper halves, and every vector is spoilt by the unlock.
  if (decoded.head.mnemonic == ZYDIS_MNEMONIC_VZEROUPPER) return lowered;

  for (ZydisDecodedOperand& operand : std::span(decoded.operands.data(), decoded.head.operand_count)) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.segment != ZYDIS_REGISTER_FS) continue;
    operand.mem.segment = ZYDIS_REGISTER_DS;
    lowered.thread_local_address = true;
  }
  std::vector<uint8_t> vectors;
  std::optional<Instruction> instruction = translate_one(decoded, rip, vectors);
  if (!instruction) return std::nullopt;
  instruction->for_each_vector([&](uint8_t& number) { number = vectors[number]; });
  if (instruction->operation == JumpIf) lowered.destination = next + std::exchange(instruction->immediate, 0);
  instruction->length = 0;
  if (instruction->operation != Nothing) lowered.instructions.push_back(*instruction);
  return lowered;
}

}  // namespace

const Lowered* Lowering::at(const Code& code, uint64_t rip) {
  if (rip - code.address >= code.bytes.size()) return nullptr;
  const std::string_view bytes = code.bytes.substr(rip - code.address);
  if (const auto found = known_.find(rip); found != known_.end() && bytes.starts_with(found->second.bytes))
    return &found->second.lowered;
  const std::optional<Decoded> decoded = decode(code, rip);
  std::optional<Lowered> lowered = decoded ? lower(*decoded, rip) : std::nullopt;
  if (!lowered) return nullptr;
  if (known_.size() >= kMostKnown) known_.clear();
  return &(known_[rip] = {std::string(bytes.substr(0, lowered->length)), std::move(*lowered)}).lowered;
}

}  // namespace keyspan::x86
