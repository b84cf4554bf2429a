#include "x86/translate.h"

#include <algorithm>
#include <map>
#include <utility>

#include "x86/decode.h"
#include "x86/summary.h"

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
      {ZYDIS_MNEMONIC_DIV, Divide},           {ZYDIS_MNEMONIC_IDIV, DivideSigned},
      {ZYDIS_MNEMONIC_CDQ, SpreadSign},       {ZYDIS_MNEMONIC_CQO, SpreadSign},
      {ZYDIS_MNEMONIC_MUL, MultiplyWide},     {ZYDIS_MNEMONIC_PAUSE, Nothing},
      {ZYDIS_MNEMONIC_CMPXCHG, CompareExchange},
      {ZYDIS_MNEMONIC_CMPXCHG8B, CompareExchangePair},
      {ZYDIS_MNEMONIC_CMPXCHG16B, CompareExchangePair},
  };
  // clang-format on
  if (head.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY) return std::nullopt;
  // With a prefix, some processors take it for an exchange.
  if (head.mnemonic == ZYDIS_MNEMONIC_PAUSE && head.length != 2) return std::nullopt;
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

bool set_general(const ZydisDecodedOperand& from, uint64_t next, Operand& to, Instruction& instruction) {
  to.size = from.size / 8;
  if (from.type == ZYDIS_OPERAND_TYPE_MEMORY) {
    to.kind = Kind::Memory;
    return set_address(from, next, instruction);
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

bool set_operands(const Decoded& decoded, uint64_t rip, Instruction& instruction) {
  const auto& [head, operands] = decoded;
  const uint64_t next = rip + head.length;
  size_t count = head.mnemonic == ZYDIS_MNEMONIC_CDQE || instruction.operation == SpreadSign
                     ? 2
                     : head.operand_count_visible;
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
      return set_general(operands[0], next, instruction.target, instruction) &&
             set_address(operands[1], next, instruction);
    case MoveSigned:
      // And on how much a 16-bit MOVSXD reads.
      if (head.mnemonic == ZYDIS_MNEMONIC_MOVSXD && head.operand_width != 64) return false;
      break;
    case Multiply:
      if (count == 1) {
        instruction.operation = MultiplyWideSigned;
      } else if (std::exchange(count, 2) == 3) {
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
  if (instruction.operation >= MultiplyWide && instruction.operation <= DivideSigned && operands[0].size < 32)
    return false;
  return set_general(operands[0], next, instruction.target, instruction) &&
         (count < 2 || set_general(operands[1], next, instruction.source, instruction));
}

#define KS_COMBINATION_CASE(name) \
  case ZYDIS_MNEMONIC_##name:     \
  case ZYDIS_MNEMONIC_V##name:    \
    return Combination::name;

std::optional<Combination> combination(ZydisMnemonic mnemonic) {
  switch (mnemonic) {
    KS_COMBINATIONS(KS_COMBINATION_CASE)
    default:
      return std::nullopt;
  }
}

// The register's place in `vectors`, to which it is added.
std::optional<uint8_t> vector_place(const ZydisDecodedOperand& operand, std::vector<uint8_t>& vectors) {
  if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER) return std::nullopt;
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, operand.reg.value);
  if (ZydisRegisterGetClass(whole) != ZYDIS_REGCLASS_ZMM) return std::nullopt;
  const auto number = static_cast<uint8_t>(ZydisRegisterGetId(whole));
  const auto place = static_cast<uint8_t>(std::ranges::find(vectors, number) - vectors.begin());
  if (place == kMaxVectors) return std::nullopt;
  if (place == vectors.size()) vectors.push_back(number);
  return place;
}

std::optional<Instruction> translate_combination(const Decoded& decoded, uint64_t rip, Combination how,
                                                 std::vector<uint8_t>& vectors) {
  const auto& [head, operands] = decoded;
  const bool legacy = head.encoding == ZYDIS_INSTRUCTION_ENCODING_LEGACY;
  if ((!legacy && head.encoding != ZYDIS_INSTRUCTION_ENCODING_VEX) ||
      operands[0].type != ZYDIS_OPERAND_TYPE_REGISTER ||
      ZydisRegisterGetClass(operands[0].reg.value) != ZYDIS_REGCLASS_XMM)
    return std::nullopt;
  const ZydisDecodedOperand& last = operands[head.operand_count_visible - 1];
  const bool loads = last.type == ZYDIS_OPERAND_TYPE_MEMORY;
  const std::optional<uint8_t> target = vector_place(operands[0], vectors);
  const std::optional<uint8_t> left = vector_place(operands[head.operand_count_visible - 2], vectors);
  const std::optional<uint8_t> right = loads ? 0 : vector_place(last, vectors);
  if (!target || !left || !right) return std::nullopt;
  Instruction instruction{.operation = CombineVectors,
                          .target = {Kind::Vector, *target, 16},
                          .source = {Kind::Vector, *right, 16},
                          .condition = static_cast<uint8_t>(how),
                          .cleared = static_cast<uint8_t>(legacy ? 16 : sizeof(Vector)),
                          .left = *left,
                          .length = head.length};
  if (!loads) return instruction;
  instruction.source = {Kind::Memory, 0, static_cast<uint8_t>(last.size / 8)};
  instruction.aligned = legacy && instruction.source.size == 16;
  return set_address(last, rip + head.length, instruction) ? std::optional(instruction) : std::nullopt;
}

bool translate_vector(const Decoded& decoded, uint64_t rip, VectorMove move, Instruction& instruction,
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
  if (memory.type != ZYDIS_OPERAND_TYPE_MEMORY || !set_address(memory, rip + head.length, instruction))
    return false;
  const std::optional<uint8_t> place = vector_place(vector, vectors);
  if (!place) return false;
  const auto size = static_cast<uint8_t>(memory.size / 8);
  instruction.operation = MoveVector;
  instruction.target = {Kind::Vector, *place, size};
  instruction.source = {Kind::Memory, 0, size};
  if (!loads) std::swap(instruction.target, instruction.source);
  instruction.aligned = move == VectorMove::Aligned;
  instruction.immediate = move == VectorMove::HighHalf ? 8 : 0;
  if (move == VectorMove::Any || move == VectorMove::Aligned)
    instruction.cleared = legacy ? 16 : sizeof(Vector);
  return true;
}

// The stack and static data are seldom in a segment.
bool may_touch_segment(const Instruction& instruction) {
  return instruction.memory() != nullptr && instruction.base != kRsp &&
         (instruction.base != kNone || instruction.index != kNone);
}

// An instruction that writes a register without naming it does not matter: a wrong answer only wastes a
// Constant.
std::vector<uint8_t> fixed_loads_of(const Program& program) {
  const auto is_fixed = [&](uint8_t number) {
    return std::ranges::none_of(program, [&](const Instruction& instruction) {
      return instruction.target.kind == Kind::Register && instruction.target.number == number &&
             instruction.operation != Compare && instruction.operation != Test;
    });
  };
  std::vector<uint8_t> loads;
  for (size_t i = 1; i < program.size(); ++i) {
    const Instruction& instruction = program[i];
    if (instruction.memory() != nullptr && !instruction.stores() && is_fixed(instruction.base) &&
        is_fixed(instruction.index))
      loads.push_back(i);
  }
  return loads;
}

// Leaves out the instructions from which no access to a segment can be reached: the thread runs those faster.
Program pruned(const Program& program) {
  std::vector<bool> useful(program.size());
  const auto is_useful = [&](uint8_t number) { return number != kNone && useful[number]; };
  for (bool again = true; std::exchange(again, false);) {
    for (size_t i = program.size(); i-- > 0;) {
      const Instruction& instruction = program[i];
      if (useful[i]) continue;
      useful[i] = i == 0 || may_touch_segment(instruction) || is_useful(instruction.next) ||
                  is_useful(instruction.taken);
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

// Whether the access at `rip` is in a loop that steps along an array, and does something that cannot be done
// at the array's page. Each lap would then cost a round trip.
bool sweeps(const Code& code, uint64_t rip, const Instruction& access) {
  uint64_t head = UINT64_MAX;
  uint64_t end = rip;
  while (head > rip) {
    const std::optional<Summary> summary = summarize(code, end);
    if (!summary) return false;
    end += summary->length;
    const Instruction instruction = summary->runnable.value_or(Instruction{});
    if (instruction.operation == Jump || instruction.operation == JumpIf) head = end + instruction.immediate;
    if (instruction.operation == Jump && head > rip) return false;
  }
  unsigned stepped = 0;  // a bit for each register
  unsigned replaced = 0;
  bool leaves = false;
  std::vector<uint8_t> vectors;
  for (uint64_t address = head; address < end;) {
    const std::optional<Summary> summary = summarize(code, address);
    if (!summary) return false;
    const std::optional<Instruction> one =
        translate_one(code, std::exchange(address, address + summary->length), vectors);
    leaves |= !one || (one->memory() != nullptr && one->base != access.base &&
                       (may_touch_segment(*one) || one->stores()));
    const bool steps =
        one && one->operation >= Add && one->operation <= Decrement && one->source.kind != Kind::Memory;
    (steps ? stepped : replaced) |= summary->writes;
  }
  const auto is_stepped = [&](uint8_t number) {
    return number != kNone && ((stepped & ~replaced) >> number & 1) != 0;
  };
  return leaves && (is_stepped(access.base) || is_stepped(access.index));
}

}  // namespace

bool is_fence(const ZydisDecodedInstruction& head) {
  return (head.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 || head.mnemonic == ZYDIS_MNEMONIC_XCHG ||
         head.mnemonic == ZYDIS_MNEMONIC_MFENCE;
}

std::optional<uint8_t> general_number(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (ZydisRegisterGetClass(whole) != ZYDIS_REGCLASS_GPR64) return std::nullopt;
  return ZydisRegisterGetId(whole);
}

bool set_address(const ZydisDecodedOperand& operand, uint64_t next, Instruction& instruction) {
  const auto& address = operand.mem;
  const auto set = [](ZydisRegister name, uint8_t& number) {
    if (ZydisRegisterGetClass(name) == ZYDIS_REGCLASS_GPR64) number = ZydisRegisterGetId(name);
    return number != kNone || name == ZYDIS_REGISTER_NONE;
  };
  instruction.scale = address.scale;
  const bool relative = address.base == ZYDIS_REGISTER_RIP;
  instruction.displacement = static_cast<int64_t>((relative ? next : 0) + address.disp.value);
  return address.segment != ZYDIS_REGISTER_FS && address.segment != ZYDIS_REGISTER_GS &&
         (relative || set(address.base, instruction.base)) && set(address.index, instruction.index);
}

std::optional<Instruction> translate_general(const Decoded& decoded, uint64_t rip) {
  const std::optional<Operation> operation = general_operation(decoded.head);
  if (!operation) return std::nullopt;
  Instruction instruction{.operation = *operation, .length = decoded.head.length};
  return set_operands(decoded, rip, instruction) ? std::optional(instruction) : std::nullopt;
}

std::optional<Instruction> translate_decoded(const Decoded& decoded, uint64_t rip,
                                             std::vector<uint8_t>& vectors) {
  const std::optional<VectorMove> move = vector_move(decoded.head.mnemonic);
  Instruction instruction{.length = decoded.head.length};
  if (move && translate_vector(decoded, rip, *move, instruction, vectors)) return instruction;
  const std::optional<Combination> how = combination(decoded.head.mnemonic);
  return how ? translate_combination(decoded, rip, *how, vectors) : translate_general(decoded, rip);
}

std::optional<Instruction> translate_one(const Code& code, uint64_t rip, std::vector<uint8_t>& vectors) {
  const std::optional<Decoded> decoded = decode(code, rip);
  return decoded ? translate_decoded(*decoded, rip, vectors) : std::nullopt;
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
    if (number != 0 && instruction->stores() && !may_touch_segment(*instruction)) return kNone;
    translation.fences |= is_fence(decode(code, address).value().head);
    program.push_back(*instruction);
    addresses.push_back(address);
    return number;
  };

  if (include(rip) == kNone || program.front().memory() == nullptr) return {};
  if (program.front().operation == Divide || program.front().operation == DivideSigned) return {};
  if (sweeps(code, rip, program.front())) return {.sweeps = true};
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
  translation.fixed_loads = fixed_loads_of(translation.program);
  const auto uses_vectors = [](const Instruction& instruction) {
    return instruction.operation >= MoveVector;
  };
  if (std::ranges::none_of(translation.program, uses_vectors)) translation.vectors.clear();
  return translation;
}

}  // namespace keyspan::x86
