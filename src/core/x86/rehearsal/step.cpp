#include "x86/rehearsal/step.h"

#include <cstring>

#include "x86/decode.h"

namespace keyspan::x86::rehearsal {
namespace {

constexpr size_t kMostKnownSteps = 1 << 15;

struct Meaning {
  enum Trait : uint8_t { Usual, Quiet, Aligned, Unaligned };

  Action action = Action::Plain;
  uint8_t element = 0;  // if 0, it may have no mask
  Trait trait = Usual;
};

#define KS_ONE(name, ...)                  \
  {                                        \
    ZYDIS_MNEMONIC_##name, { __VA_ARGS__ } \
  }
#define KS_BOTH(name, ...) KS_ONE(name, __VA_ARGS__), KS_ONE(V##name, __VA_ARGS__)
#define KS_WIDE(name, action) KS_ONE(name##D, action, 4), KS_ONE(name##Q, action, 8)
#define KS_ALL(name, action) KS_ONE(name##B, action, 1), KS_ONE(name##W, action, 2), KS_WIDE(name, action)
#define KS_ALL_BOTH(name, action) KS_ALL(name, action), KS_ALL(V##name, action)
#define KS_LOGIC(name, action)                                                                               \
  KS_BOTH(P##name, action), KS_BOTH(name##PS, action), KS_BOTH(name##PD, action), KS_WIDE(VP##name, action), \
      KS_ALL(K##name, action)

const absl::flat_hash_map<ZydisMnemonic, Meaning>& meanings() {
  using enum Action;
  using enum Meaning::Trait;
  // clang-format off
  static const absl::flat_hash_map<ZydisMnemonic, Meaning> all = {
      KS_ONE(PREFETCHT0, Skip), KS_ONE(PREFETCHT1, Skip), KS_ONE(PREFETCHT2, Skip), KS_ONE(PREFETCHNTA, Skip),
      KS_ONE(PUSH, Push), KS_ONE(POP, Pop), KS_ONE(CALL, Call), KS_ONE(RET, Return), KS_ONE(JMP, JumpTo),
      KS_ONE(JRCXZ, JumpIfNoCount), KS_ONE(LEAVE, Leave), KS_ONE(CWDE, Widen),
      KS_ONE(MOVSB, MoveString, 1), KS_ONE(MOVSQ, MoveString, 8), KS_ALL(STOS, FillString),
      KS_ONE(SHL, ShiftLeft), KS_ONE(SHR, ShiftRight), KS_ONE(SAR, ShiftRightSigned),
      KS_ONE(SHLX, ShiftLeft, 0, Quiet), KS_ONE(SHRX, ShiftRight, 0, Quiet),
      KS_ONE(SARX, ShiftRightSigned, 0, Quiet), KS_ONE(RORX, RotateRight, 0, Quiet),
      KS_ONE(ROL, RotateLeft), KS_ONE(ROR, RotateRight), KS_ONE(SHLD, ShiftPairLeft), KS_ONE(SHRD, ShiftPairRight),
      KS_ONE(BSF, ScanForward), KS_ONE(BSR, ScanBack), KS_ONE(TZCNT, CountTrailing), KS_ONE(LZCNT, CountLeading),
      KS_ONE(POPCNT, CountOnes), KS_ONE(BSWAP, SwapBytes), KS_ONE(MOVBE, SwapBytes), KS_ONE(BZHI, ZeroHighBits),
      KS_ONE(BLSMSK, MaskToLowest), KS_ONE(BLSR, ResetLowest), KS_ONE(ANDN, AndNot), KS_ONE(MULX, MultiplyPair),
      KS_ONE(FNSTCW, StoreControlWord), KS_BOTH(STMXCSR, StoreMxcsr),

      KS_BOTH(MOVDQU, Copy, 0, Unaligned), KS_BOTH(MOVUPS, Copy, 4, Unaligned), KS_BOTH(MOVUPD, Copy, 8, Unaligned),
      KS_BOTH(MOVDQA, Copy, 0, Aligned), KS_BOTH(MOVAPS, Copy, 0, Aligned), KS_BOTH(MOVAPD, Copy, 0, Aligned),
      KS_ONE(VMOVDQU8, Copy, 1), KS_ONE(VMOVDQU16, Copy, 2), KS_ONE(VMOVDQU32, Copy, 4), KS_ONE(VMOVDQU64, Copy, 8),
      KS_ONE(VMOVDQA32, Copy, 4, Aligned), KS_ONE(VMOVDQA64, Copy, 8, Aligned),
      KS_BOTH(MOVD, CopyLow, 4), KS_BOTH(MOVQ, CopyLow, 8), KS_ALL(KMOV, CopyLow),
      KS_BOTH(MOVSS, MergeLow, 4), KS_BOTH(MOVSD, MergeLow, 8), KS_BOTH(MOVHLPS, HighToLow),
      KS_ALL(VPBROADCAST, Broadcast), KS_ONE(VZEROUPPER, ZeroUppers),
      KS_LOGIC(AND, VectorAnd), KS_LOGIC(ANDN, VectorAndNot), KS_LOGIC(OR, VectorOr), KS_LOGIC(XOR, VectorXor),
      KS_WIDE(VPTERNLOG, VectorTernary), KS_ALL_BOTH(PADD, VectorAdd), KS_ALL_BOTH(PSUB, VectorSubtract),
      KS_BOTH(PMINUB, Least, 1), KS_BOTH(PMINUD, Least, 4), KS_BOTH(PMAXUB, Greatest, 1),
      KS_ALL_BOTH(PCMPEQ, Equal), KS_ALL_BOTH(PCMPGT, Greater),
      KS_ALL(VPCMP, CompareSigned), KS_ALL(VPCMPU, CompareUnsigned), KS_ALL(VPTESTM, TestAny), KS_ALL(VPTESTNM, TestNone),
      KS_BOTH(PMOVMSKB, GatherSigns, 1), KS_BOTH(MOVMSKPS, GatherSigns, 4), KS_BOTH(MOVMSKPD, GatherSigns, 8),
      KS_BOTH(PUNPCKLBW, UnpackLow, 1), KS_BOTH(PUNPCKLWD, UnpackLow, 2), KS_BOTH(PUNPCKLDQ, UnpackLow, 4),
      KS_BOTH(PUNPCKLQDQ, UnpackLow, 8), KS_BOTH(UNPCKLPS, UnpackLow, 4), KS_BOTH(UNPCKLPD, UnpackLow, 8),
      KS_BOTH(MOVLHPS, UnpackLow, 8), KS_BOTH(PUNPCKHDQ, UnpackHigh, 4), KS_BOTH(PUNPCKHQDQ, UnpackHigh, 8),
      KS_BOTH(PSHUFB, ShuffleBytes, 1), KS_BOTH(PSHUFLW, ShuffleWords, 2), KS_BOTH(PSHUFD, ShuffleWords, 4),
      KS_BOTH(PSLLDQ, ShiftBytesLeft), KS_BOTH(PSRLDQ, ShiftBytesRight), KS_BOTH(PALIGNR, AlignBytes, 1),
      KS_ALL_BOTH(PINSR, Insert), KS_ALL_BOTH(PEXTR, Extract),
      KS_ONE(VINSERTI128, Insert, 16), KS_ONE(VINSERTF128, Insert, 16),
      KS_ONE(VEXTRACTI128, Extract, 16), KS_ONE(VEXTRACTF128, Extract, 16),
      KS_ONE(KUNPCKBW, JoinMasks, 1), KS_ONE(KUNPCKWD, JoinMasks, 2), KS_ONE(KUNPCKDQ, JoinMasks, 4),
      KS_ALL(KORTEST, TestMasksOr), KS_ALL(KTEST, TestMasksAnd),
      KS_BOTH(COMISS, CompareFloats, 4), KS_BOTH(COMISD, CompareFloats, 8),
      KS_BOTH(UCOMISS, CompareFloats, 4, Quiet), KS_BOTH(UCOMISD, CompareFloats, 8, Quiet),
      KS_BOTH(DIVSS, DivideFloats, 4), KS_BOTH(DIVSD, DivideFloats, 8),
      KS_BOTH(CVTSD2SS, FloatToFloat, 4), KS_BOTH(CVTSS2SD, FloatToFloat, 8),
      KS_BOTH(CVTSI2SS, IntegerToFloat, 4), KS_BOTH(CVTSI2SD, IntegerToFloat, 8),
      KS_BOTH(CVTTSS2SI, FloatToInteger, 4), KS_BOTH(CVTTSD2SI, FloatToInteger, 8),
  };
  // clang-format on
  return all;
}

// An older processor would refuse the instruction, or take TZCNT for BSF.
bool processor_has(const ZydisDecodedInstruction& head) {
  static const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  static const bool has_avx512 = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
                                 __builtin_cpu_supports("avx512dq");
  switch (head.meta.isa_ext) {
    case ZYDIS_ISA_EXT_BASE:
    case ZYDIS_ISA_EXT_LONGMODE:
    case ZYDIS_ISA_EXT_X87:
    case ZYDIS_ISA_EXT_SSE:
    case ZYDIS_ISA_EXT_SSE2:
    case ZYDIS_ISA_EXT_CET:
      return true;
    case ZYDIS_ISA_EXT_SSSE3:
    case ZYDIS_ISA_EXT_SSE4:
    case ZYDIS_ISA_EXT_AVX:
    case ZYDIS_ISA_EXT_AVX2:
    case ZYDIS_ISA_EXT_BMI1:
    case ZYDIS_ISA_EXT_BMI2:
    case ZYDIS_ISA_EXT_LZCNT:
    case ZYDIS_ISA_EXT_MOVBE:
      return has_avx2;
    case ZYDIS_ISA_EXT_AVX512VEX:
    case ZYDIS_ISA_EXT_AVX512EVEX:
      return has_avx512;
    default:
      return false;
  }
}

std::optional<Argument> register_argument(ZydisRegister name) {
  const auto size = static_cast<uint8_t>(ZydisRegisterGetWidth(ZYDIS_MACHINE_MODE_LONG_64, name) / 8);
  const auto number = static_cast<uint8_t>(ZydisRegisterGetId(name));
  const ZydisRegisterClass group = ZydisRegisterGetClass(name);
  if (group == ZYDIS_REGCLASS_MASK) return Argument{Argument::Kind::Mask, number, 8};
  if (group == ZYDIS_REGCLASS_XMM || group == ZYDIS_REGCLASS_YMM || group == ZYDIS_REGCLASS_ZMM)
    return Argument{Argument::Kind::Vector, number, size};
  const std::optional<uint8_t> general = general_number(name);
  if (!general || (name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH)) return std::nullopt;
  return Argument{Argument::Kind::General, *general, size};
}

bool set_arguments(const Decoded& decoded, Step& step) {
  for (const ZydisDecodedOperand& operand :
       std::span(decoded.operands.data(), decoded.head.operand_count_visible)) {
    if (operand.encoding == ZYDIS_OPERAND_ENCODING_MASK) continue;
    if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) {
      step.instruction.immediate = operand.imm.value.s;
      step.has_immediate = true;
      continue;
    }
    std::optional<Argument> argument;
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) argument = register_argument(operand.reg.value);
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY &&
        set_address(operand, decoded.head.length, step.instruction))
      argument = {Argument::Kind::Memory, 0, static_cast<uint8_t>(operand.size / 8)};
    if (!argument || step.count == step.arguments.size()) return false;
    step.arguments[step.count++] = *argument;
  }
  return true;
}

// Leaves out far transfers, forms on which processors disagree, and those that nobody uses.
bool is_usual(const ZydisDecodedInstruction& head, const Step& step) {
  using enum Action;
  const auto has = [&](ZydisInstructionAttributes attributes) { return (head.attributes & attributes) != 0; };
  const bool to_memory = step.arguments[0].kind == Argument::Kind::Memory;
  if (step.action >= Push && step.action <= Leave) {
    return !has(ZYDIS_ATTRIB_HAS_OPERANDSIZE) && head.meta.branch_type != ZYDIS_BRANCH_TYPE_FAR &&
           !(step.action == Pop && to_memory) && !(step.action == Return && step.has_immediate);
  }
  if (step.action == MoveString || step.action == FillString)
    return !has(ZYDIS_ATTRIB_HAS_REPNE) && !step.is_thread_local;
  if (step.action >= ShiftPairLeft && step.action <= SwapBytes) return head.operand_width >= 32;
  if (head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX) {
    const bool is_scalar = step.action == MergeLow || step.action >= CompareFloats;
    return head.raw.evex.b == 0 && (step.mask == 0 || (step.element != 0 && !is_scalar));
  }
  return step.action != MergeLow || step.count >= 2;  // not the string move of the same name
}

// Moves the parts of the address that are known only later from `decoded` to `step`.
bool take_bases(Decoded& decoded, Step& step) {
  for (ZydisDecodedOperand& operand : std::span(decoded.operands.data(), decoded.head.operand_count)) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) continue;
    if (operand.mem.segment == ZYDIS_REGISTER_GS) return false;
    step.is_relative |= operand.mem.base == ZYDIS_REGISTER_RIP;
    if (operand.mem.segment != ZYDIS_REGISTER_FS || operand.mem.type != ZYDIS_MEMOP_TYPE_MEM) continue;
    step.is_thread_local = true;
    operand.mem.segment = ZYDIS_REGISTER_DS;
  }
  return true;
}

}  // namespace

std::optional<Step> decode_step(std::string_view bytes) {
  std::optional<Decoded> decoded = decode({0, bytes}, 0);
  Step step;
  if (!decoded || !processor_has(decoded->head) || !take_bases(*decoded, step)) return std::nullopt;
  const ZydisDecodedInstruction& head = decoded->head;
  if (head.mnemonic == ZYDIS_MNEMONIC_MFENCE) return std::nullopt;
  step.is_locked = is_fence(head);

  std::vector<uint8_t> vectors;
  if (const std::optional<Instruction> plain = translate_decoded(*decoded, 0, vectors)) {
    Instruction& one = step.instruction = *plain;
    for (Operand* operand : {&one.target, &one.source}) {
      if (operand->kind == Operand::Kind::Vector) operand->number = vectors[operand->number];
    }
    if (one.operation == Operation::CombineVectors) one.left = vectors[one.left];
    const bool reaches_beyond = one.operation >= Operation::BitTest && one.operation <= Operation::BitFlip &&
                                one.memory() != nullptr && one.source.kind == Operand::Kind::Register;
    return reaches_beyond ? std::nullopt : std::optional(step);
  }

  const auto found = meanings().find(head.mnemonic);
  if (found == meanings().end() || !set_arguments(*decoded, step)) return std::nullopt;
  const auto [action, element, trait] = found->second;
  step.action = action;
  step.element = element;
  step.is_quiet = trait == Meaning::Quiet;
  step.is_legacy = head.encoding == ZYDIS_INSTRUCTION_ENCODING_LEGACY;
  step.repeats = (head.attributes & ZYDIS_ATTRIB_HAS_REP) != 0;
  step.instruction.length = head.length;
  step.instruction.aligned = trait == Meaning::Aligned || (step.is_legacy && trait != Meaning::Unaligned);
  if (head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX) {
    step.mask = head.raw.evex.aaa;
    step.zeroes = head.raw.evex.z != 0;
  }
  return is_usual(head, step) ? std::optional(step) : std::nullopt;
}

const std::optional<Step>& Steps::at(const Bytes& bytes) {
  Key key;
  std::memcpy(&key.first, bytes.data(), 8);
  std::memcpy(&key.second, &bytes[kLongest - 8], 8);
  if (known_.size() == kMostKnownSteps) *this = {};
  if (known_.empty() || known_[known_[last_].next].key != key) {
    const auto [place, is_new] = places_.try_emplace(key, known_.size());
    if (is_new) known_.push_back({key, decode_step({bytes.data(), bytes.size()})});
    known_[last_].next = place->second;
  }
  last_ = known_[last_].next;
  return known_[last_].step;
}

}  // namespace keyspan::x86::rehearsal
