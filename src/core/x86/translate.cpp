#include "x86/translate.h"

#include <algorithm>
#include <map>
#include <utility>

#include "x86/decode.h"

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;
using enum Operation;

std::optional<Operation> general_operation(const ZydisDecodedInstruction& head) {
  // clang-format off
  static const std::map<ZydisMnemonic, Operation> known = {
      {ZYDIS_MNEMONIC_NOP, Nothing},          {ZYDIS_MNEMONIC_ENDBR64, Nothing},
      {ZYDIS_MNEMONIC_MFENCE, Nothing},       {ZYDIS_MNEMONIC_LFENCE, Nothing},
      {ZYDIS_MNEMONIC_SFENCE, Nothing},       {ZYDIS_MNEMONIC_LEA, LoadAddress},
      {ZYDIS_MNEMONIC_MOV, Move},             {ZYDIS_MNEMONIC_MOVZX, Move},
      {ZYDIS_MNEMONIC_MOVNTI, Move},          {ZYDIS_MNEMONIC_MOVSX, MoveSigned},
      {ZYDIS_MNEMONIC_MOVSXD, MoveSigned},    {ZYDIS_MNEMONIC_CDQE, MoveSigned},
      {ZYDIS_MNEMONIC_ADD, Add},              {ZYDIS_MNEMONIC_ADC, AddWithCarry},
      {ZYDIS_MNEMONIC_SUB, Subtract},         {ZYDIS_MNEMONIC_SBB, SubtractWithBorrow},
      {ZYDIS_MNEMONIC_CMP, Compare},          {ZYDIS_MNEMONIC_TEST, Test},
      {ZYDIS_MNEMONIC_INC, Increment},        {ZYDIS_MNEMONIC_DEC, Decrement},
      {ZYDIS_MNEMONIC_NEG, Negate},           {ZYDIS_MNEMONIC_NOT, Not},
      {ZYDIS_MNEMONIC_AND, And},              {ZYDIS_MNEMONIC_OR, Or},
      {ZYDIS_MNEMONIC_XOR, Xor},              {ZYDIS_MNEMONIC_IMUL, Multiply},
      {ZYDIS_MNEMONIC_SHL, ShiftLeft},        {ZYDIS_MNEMONIC_SHR, ShiftRight},
      {ZYDIS_MNEMONIC_SAR, ShiftRightSigned}, {ZYDIS_MNEMONIC_JMP, Jump},
      {ZYDIS_MNEMONIC_BT, BitTest},           {ZYDIS_MNEMONIC_BTS, BitSet},
      {ZYDIS_MNEMONIC_BTR, BitReset},         {ZYDIS_MNEMONIC_BTC, BitFlip},
      {ZYDIS_MNEMONIC_XCHG, Exchange},        {ZYDIS_MNEMONIC_XADD, ExchangeAdd},
      {ZYDIS_MNEMONIC_CMPXCHG, CompareExchange},
      {ZYDIS_MNEMONIC_CMPXCHG8B, CompareExchangePair},
      {ZYDIS_MNEMONIC_CMPXCHG16B, CompareExchangePair},
  };
  // clang-format on
  if (head.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY) return std::nullopt;
  const unsigned row = head.opcode & 0xf0;
  if (head.opcode_map == ZYDIS_OPCODE_MAP_DEFAULT && row == 0x70) return JumpIf;
  if (head.opcode_map == ZYDIS_OPCODE_MAP_0F) {
    if (row == 0x40) return MoveIf;
    if (row == 0x80) return JumpIf;
    if (row == 0x90) return SetIf;
    // New extensions are carved out of the other encodings of NOP.
    if (head.mnemonic == ZYDIS_MNEMONIC_NOP && head.opcode != 0x1f) return std::nullopt;
  }
  const auto found = known.find(head.mnemonic);
  return found == known.end() ? std::nullopt : std::optional(found->second);
}

enum class VectorMove : uint8_t { Any, Aligned, LowHalf, HighHalf };

std::optional<VectorMove> vector_move(ZydisMnemonic mnemonic) {
  // clang-format off
  switch (mnemonic) {
    case ZYDIS_MNEMONIC_MOVD:      case ZYDIS_MNEMONIC_VMOVD:     case ZYDIS_MNEMONIC_MOVQ:
    case ZYDIS_MNEMONIC_VMOVQ:     case ZYDIS_MNEMONIC_MOVSS:     case ZYDIS_MNEMONIC_VMOVSS:
    case ZYDIS_MNEMONIC_MOVSD:     case ZYDIS_MNEMONIC_VMOVSD:    case ZYDIS_MNEMONIC_MOVUPS:
    case ZYDIS_MNEMONIC_VMOVUPS:   case ZYDIS_MNEMONIC_MOVUPD:    case ZYDIS_MNEMONIC_VMOVUPD:
    case ZYDIS_MNEMONIC_MOVDQU:    case ZYDIS_MNEMONIC_VMOVDQU:   case ZYDIS_MNEMONIC_VMOVDQU8:
    case ZYDIS_MNEMONIC_VMOVDQU16: case ZYDIS_MNEMONIC_VMOVDQU32: case ZYDIS_MNEMONIC_VMOVDQU64:
      return VectorMove::Any;
    case ZYDIS_MNEMONIC_MOVAPS:    case ZYDIS_MNEMONIC_VMOVAPS:   case ZYDIS_MNEMONIC_MOVAPD:
    case ZYDIS_MNEMONIC_VMOVAPD:   case ZYDIS_MNEMONIC_MOVDQA:    case ZYDIS_MNEMONIC_VMOVDQA:
    case ZYDIS_MNEMONIC_VMOVDQA32: case ZYDIS_MNEMONIC_VMOVDQA64:
      return VectorMove::Aligned;
    case ZYDIS_MNEMONIC_MOVLPS:    case ZYDIS_MNEMONIC_MOVLPD:
      return VectorMove::LowHalf;
    case ZYDIS_MNEMONIC_MOVHPS:    case ZYDIS_MNEMONIC_MOVHPD:
      return VectorMove::HighHalf;
    default:
      return std::nullopt;
  }
  // clang-format on
}

// The number of the 64-bit register that holds a general one.
std::optional<uint8_t> general_number(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (ZydisRegisterGetClass(whole) != ZYDIS_REGCLASS_GPR64) return std::nullopt;
  return ZydisRegisterGetId(whole);
}

bool set_address(const ZydisDecodedOperand& operand, Instruction& instruction) {
  const auto& address = operand.mem;
  const auto set = [](ZydisRegister name, uint8_t& number) {
    if (ZydisRegisterGetClass(name) == ZYDIS_REGCLASS_GPR64) number = ZydisRegisterGetId(name);
    return number != kNone || name == ZYDIS_REGISTER_NONE;
  };
  instruction.scale = address.scale;
  instruction.displacement = static_cast<int32_t>(address.disp.value);
  return address.segment != ZYDIS_REGISTER_FS && address.segment != ZYDIS_REGISTER_GS &&
         instruction.displacement == address.disp.value && set(address.base, instruction.base) &&
         set(address.index, instruction.index);
}

bool set_general(const ZydisDecodedOperand& from, Operand& to, Instruction& instruction) {
  to.size = from.size / 8;
  if (from.type == ZYDIS_OPERAND_TYPE_MEMORY) {
    to.kind = Kind::Memory;
    return set_address(from, instruction);
  }
  if (from.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
    to = {Kind::Immediate, 0, instruction.target.size};
    instruction.immediate = from.imm.value.s;
    return true;
  }
  if (from.type != ZYDIS_OPERAND_TYPE_REGISTER) return false;
  const bool high = from.reg.value >= ZYDIS_REGISTER_AH && from.reg.value <= ZYDIS_REGISTER_BH;
  to.kind = high ? Kind::HighByte : Kind::Register;
  to.number = general_number(from.reg.value).value_or(kNone);
  return to.number != kNone;
}

bool translate_general(const Decoded& decoded, uint64_t rip, Instruction& instruction) {
  const auto& [head, operands] = decoded;
  size_t count = head.mnemonic == ZYDIS_MNEMONIC_CDQE ? 2 : head.operand_count_visible;
  instruction.condition = head.opcode & 0x0f;
  switch (instruction.operation) {
    case Nothing:
      return true;
    case Jump:
    case JumpIf:
      // Processors disagree on what an operand size prefix does to a jump.
      instruction.immediate = operands[0].imm.value.s;
      return operands[0].type == ZYDIS_OPERAND_TYPE_IMMEDIATE &&
             (head.attributes & ZYDIS_ATTRIB_HAS_OPERANDSIZE) == 0;
    case LoadAddress:
      if (operands[1].mem.base == ZYDIS_REGISTER_RIP) {
        instruction.operation = Move;
        instruction.source = {Kind::Immediate, 0, 8};
        instruction.immediate = static_cast<int64_t>(rip + head.length + operands[1].mem.disp.value);
        return set_general(operands[0], instruction.target, instruction);
      }
      return set_general(operands[0], instruction.target, instruction) &&
             set_address(operands[1], instruction);
    case MoveSigned:
      // And on how much a 16-bit MOVSXD reads.
      if (head.mnemonic == ZYDIS_MNEMONIC_MOVSXD && head.operand_width != 64) return false;
      break;
    case Multiply:
      if (count == 1) return false;
      if (std::exchange(count, 2) == 3) {
        instruction.operation = MultiplyByImmediate;
        instruction.immediate = operands[2].imm.value.s;
      }
      break;
    case ShiftLeft:
    case ShiftRight:
    case ShiftRightSigned:
      if (operands[0].size < 32) return false;
      count = 2;
      break;
    case CompareExchange:
      if (operands[0].type != ZYDIS_OPERAND_TYPE_MEMORY) return false;
      break;
    case CompareExchangePair:
      instruction.aligned = head.mnemonic == ZYDIS_MNEMONIC_CMPXCHG16B;
      break;
    default:
      break;
  }
  return set_general(operands[0], instruction.target, instruction) &&
         (count < 2 || set_general(operands[1], instruction.source, instruction));
}

bool translate_vector(const Decoded& decoded, VectorMove move, Instruction& instruction,
                      std::vector<uint8_t>& vectors) {
  const auto& [head, operands] = decoded;
  const bool extended = head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX;
  const bool legacy = head.encoding == ZYDIS_INSTRUCTION_ENCODING_LEGACY;
  if (!legacy && !extended && head.encoding != ZYDIS_INSTRUCTION_ENCODING_VEX) return false;
  if (head.operand_count_visible < 2 || (extended && head.raw.evex.aaa != 0)) return false;
  const ZydisDecodedOperand& last = operands[head.operand_count_visible - 1];
  const bool loads = last.type == ZYDIS_OPERAND_TYPE_MEMORY;
  const ZydisDecodedOperand& memory = loads ? last : operands[0];
  const ZydisDecodedOperand& vector = loads ? operands[0] : last;
  if (memory.type != ZYDIS_OPERAND_TYPE_MEMORY || vector.type != ZYDIS_OPERAND_TYPE_REGISTER) return false;
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, vector.reg.value);
  if (ZydisRegisterGetClass(whole) != ZYDIS_REGCLASS_ZMM || !set_address(memory, instruction)) return false;

  const auto number = static_cast<uint8_t>(ZydisRegisterGetId(whole));
  const auto place = static_cast<uint8_t>(std::ranges::find(vectors, number) - vectors.begin());
  if (place == kMaxVectors) return false;
  if (place == vectors.size()) vectors.push_back(number);
  const auto size = static_cast<uint8_t>(memory.size / 8);
  instruction.operation = MoveVector;
  instruction.target = {Kind::Vector, place, size};
  instruction.source = {Kind::Memory, 0, size};
  if (!loads) std::swap(instruction.target, instruction.source);
  instruction.aligned = move == VectorMove::Aligned;
  instruction.immediate = move == VectorMove::HighHalf ? 8 : 0;
  if (move == VectorMove::Any || move == VectorMove::Aligned)
    instruction.cleared = legacy ? 16 : sizeof(Vector);
  return true;
}

// Leaves out the instructions from which no memory access can be reached: the thread runs those faster.
Program pruned(const Program& program) {
  std::vector<bool> useful(program.size());
  const auto is_useful = [&](uint8_t number) { return number != kNone && useful[number]; };
  for (bool again = true; std::exchange(again, false);) {
    for (size_t i = program.size(); i-- > 0;) {
      const Instruction& instruction = program[i];
      if (useful[i]) continue;
      useful[i] =
          instruction.memory() != nullptr || is_useful(instruction.next) || is_useful(instruction.taken);
      again |= useful[i];
    }
  }
  const auto renumbered = [&](uint8_t number) -> uint8_t {
    return is_useful(number) ? std::count(useful.begin(), useful.begin() + number, true) : kNone;
  };
  Program kept;
  for (size_t i = 0; i < program.size(); ++i) {
    if (!useful[i]) continue;
    Instruction& instruction = kept.emplace_back(program[i]);
    instruction.next = renumbered(instruction.next);
    instruction.taken = renumbered(instruction.taken);
  }
  return kept;
}

}  // namespace

std::optional<Instruction> translate_one(const Code& code, uint64_t rip, std::vector<uint8_t>& vectors) {
  const std::optional<Decoded> decoded = decode(code, rip);
  if (!decoded) return std::nullopt;
  const ZydisDecodedInstruction& head = decoded->head;
  Instruction instruction{.length = head.length};
  bool known = false;
  if (const std::optional<VectorMove> move = vector_move(head.mnemonic)) {
    known = translate_vector(*decoded, *move, instruction, vectors);
  } else if (const std::optional<Operation> operation = general_operation(head)) {
    instruction.operation = *operation;
    known = translate_general(*decoded, rip, instruction);
  }
  return known ? std::optional(instruction) : std::nullopt;
}

Translation translate(const Code& code, uint64_t rip, bool may_store) {
  Translation translation;
  Program program;
  std::vector<uint64_t> addresses;
  const auto include = [&](uint64_t address) -> uint8_t {
    const size_t number = std::ranges::find(addresses, address) - addresses.begin();
    if (number < addresses.size()) return number;
    if (number == kMaxInstructions) return kNone;
    const std::optional<Instruction> instruction = translate_one(code, address, translation.vectors);
    if (!instruction || (instruction->stores() && !may_store)) return kNone;
    // The stack is seldom in a segment, so the thread would go home here.
    if (instruction->memory() != nullptr && instruction->base == kRsp) return kNone;
    program.push_back(*instruction);
    addresses.push_back(address);
    return number;
  };

  if (include(rip) == kNone || program.front().memory() == nullptr) return {};
  for (size_t i = 0; i < program.size(); ++i) {
    const Instruction instruction = program[i];
    const uint64_t after = addresses[i] + instruction.length;
    const uint8_t next = instruction.operation == Jump ? kNone : include(after);
    const bool jumps = instruction.operation == Jump || instruction.operation == JumpIf;
    const uint8_t taken = jumps ? include(after + instruction.immediate) : kNone;
    program[i].next = next;
    program[i].taken = taken;
  }
  translation.program = pruned(program);
  return translation;
}

}  // namespace keyspan::x86
