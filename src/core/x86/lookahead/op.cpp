#include "x86/lookahead/op.h"

#include <Zydis/Zydis.h>

namespace keyspan::x86::ahead {

namespace {

Arg arg_of(const ZydisDecodedOperand& operand) {
  const auto size = static_cast<uint8_t>(operand.size / 8);
  if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) return {Arg::Immediate, 0, 8};
  if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) return {Arg::Memory, 0, size};
  if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER) return {Arg::Else};
  const ZydisRegister name = operand.reg.value;
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (whole >= ZYDIS_REGISTER_RAX && whole <= ZYDIS_REGISTER_R15) {
    const bool high = name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH;
    return {high ? Arg::High : Arg::General, static_cast<uint8_t>(whole - ZYDIS_REGISTER_RAX), size};
  }
  if (whole >= ZYDIS_REGISTER_ZMM0 && whole <= ZYDIS_REGISTER_ZMM31)
    return {Arg::Vector, static_cast<uint8_t>(whole - ZYDIS_REGISTER_ZMM0), size};
  return {Arg::Else};
}

}  // namespace

Op decode_op(std::string_view bytes, uint64_t rip) {
  Op op{.rip = rip};
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction head;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
  if (!ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, bytes.data(), bytes.size(), &head, operands))) return op;
  op.length = head.length;
  const auto is = [&](Do what) {
    (op.what == Do::Atomic ? op.plain : op.what) = what;
    return op;
  };
  const ZydisInstructionCategory category = head.meta.category;
  if (category == ZYDIS_CATEGORY_SYSCALL || category == ZYDIS_CATEGORY_INTERRUPT) return is(Do::SystemCall);
  if (category == ZYDIS_CATEGORY_NOP || category == ZYDIS_CATEGORY_WIDENOP ||
      category == ZYDIS_CATEGORY_PREFETCH || head.mnemonic == ZYDIS_MNEMONIC_ENDBR64 ||
      head.mnemonic == ZYDIS_MNEMONIC_VZEROUPPER)
    return is(Do::Nothing);
  if (category == ZYDIS_CATEGORY_SYSTEM || (head.attributes & ZYDIS_ATTRIB_IS_PRIVILEGED) != 0 ||
      head.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR)
    return op;
  if (head.mnemonic == ZYDIS_MNEMONIC_PAUSE) return is(Do::Atomic);
  if ((head.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0) op.what = Do::Atomic;
  op.compares = head.mnemonic == ZYDIS_MNEMONIC_CMPXCHG;

  const bool masked =
      (head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX && head.raw.evex.aaa != 0) ||
      std::string_view(ZydisMnemonicGetString(head.mnemonic)).find("mask") != std::string_view::npos;
  Arg args[4];
  unsigned count = 0;
  bool hidden_store = false, jumps = false;
  for (unsigned i = 0; i < head.operand_count; ++i) {
    const ZydisDecodedOperand& operand = operands[i];
    const Arg arg = arg_of(operand);
    const bool written = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
    const bool hidden = operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN;
    if (!hidden && operand.encoding != ZYDIS_OPERAND_ENCODING_MASK && count < 4) args[count++] = arg;
    if (written && (arg.type == Arg::General || arg.type == Arg::High))
      op.generals_written |= 1U << arg.number;
    if (written && arg.type == Arg::Vector) op.vectors_written |= 1U << arg.number;
    jumps |= operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value == ZYDIS_REGISTER_RIP;
    if (arg.type == Arg::Immediate)
      op.immediate = operand.imm.value.s + (operand.imm.is_relative != 0 ? rip + head.length : 0);
    if (arg.type != Arg::Memory) continue;
    const auto number = [](ZydisRegister name) -> uint8_t {
      return name >= ZYDIS_REGISTER_RAX && name <= ZYDIS_REGISTER_R15 ? name - ZYDIS_REGISTER_RAX
                                                                      : kNoRegister;
    };
    if (hidden) {
      hidden_store |= written;
      if (number(operand.mem.base) != kNoRegister) op.generals_written |= 1U << number(operand.mem.base);
      if (category == ZYDIS_CATEGORY_STRINGOP && head.address_width != 64) return op;
      continue;
    }
    if (head.address_width != 64 || operand.mem.segment == ZYDIS_REGISTER_GS || operand.size > 512) return op;
    if (operand.mem.type != ZYDIS_MEMOP_TYPE_MEM && operand.mem.type != ZYDIS_MEMOP_TYPE_AGEN) {
      if (written) return op;  // a scatter
      continue;
    }
    op.fs = operand.mem.segment == ZYDIS_REGISTER_FS && operand.mem.type == ZYDIS_MEMOP_TYPE_MEM;
    op.base = number(operand.mem.base);
    op.index = number(operand.mem.index);
    op.scale = operand.mem.scale;
    op.displacement =
        operand.mem.disp.value + (operand.mem.base == ZYDIS_REGISTER_RIP ? rip + head.length : 0);
    op.bytes = arg.size;
    op.loads = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0;
    op.stores = written;
    op.surely_stores = (operand.actions & ZYDIS_OPERAND_ACTION_WRITE) != 0 && !masked;
    if (written && (op.bytes == 0 || category == ZYDIS_CATEGORY_BITBYTE)) return op;
  }
  if (const ZydisAccessedFlags* flags = head.cpu_flags)
    op.sets_flags = (flags->modified | flags->set_0 | flags->set_1 | flags->undefined) != 0;
  op.to = args[0];
  op.left = count >= 3 ? args[1] : args[0];
  op.right = count >= 3 ? args[2] : args[1];
  op.condition = head.opcode & 15;

  const bool legacy = head.encoding == ZYDIS_INSTRUCTION_ENCODING_LEGACY;
  const unsigned row = head.opcode & 0xf0;
  if (legacy && head.opcode_map == ZYDIS_OPCODE_MAP_DEFAULT && row == 0x70) return is(Do::JumpIf);
  if (legacy && head.opcode_map == ZYDIS_OPCODE_MAP_0F) {
    if (row == 0x40) return is(Do::MoveIf);
    if (row == 0x80) return is(Do::JumpIf);
    if (row == 0x90) return is(Do::SetIf);
  }
  const bool same =
      op.left.type == Arg::General && op.right.type == Arg::General && op.left.number == op.right.number;
  const bool is_like_vex =
      !masked && head.raw.evex.b == 0 &&
      (op.to.type == Arg::Vector || op.left.type == Arg::Vector || op.right.type == Arg::Vector);
  const bool plain = (head.encoding != ZYDIS_INSTRUCTION_ENCODING_EVEX || is_like_vex) &&
                     op.to.type != Arg::Else && op.left.type != Arg::Else && op.right.type != Arg::Else;
  const bool wide = head.operand_width == 64;
  const bool repeated = category == ZYDIS_CATEGORY_STRINGOP && (head.attributes & ZYDIS_ATTRIB_HAS_REP) != 0;
  if (repeated && (head.opcode | 1) == 0xab) return op.bytes = head.operand_width / 8, is(Do::RepStore);
  if (repeated && (head.opcode | 1) == 0xa5) return op.bytes = head.operand_width / 8, is(Do::RepMove);
#define M(name) case ZYDIS_MNEMONIC_##name
  // clang-format off
  if (plain) switch (head.mnemonic) {
    M(MOV): M(MOVZX): M(MOVNTI): return is(Do::Move);
    M(MOVSX): M(MOVSXD): return is(Do::MoveSigned);
    M(CDQE): op.to = {Arg::General, 0, 8}, op.right = {Arg::General, 0, 4}; return is(Do::MoveSigned);
    M(CWDE): op.to = {Arg::General, 0, 4}, op.right = {Arg::General, 0, 2}; return is(Do::MoveSigned);
    M(CDQ): op.to = {Arg::General, 2, 4}; return is(Do::SpreadSign);
    M(CQO): op.to = {Arg::General, 2, 8}; return is(Do::SpreadSign);
    M(LEA): return is(Do::Lea);
    M(ADD): return is(Do::Add);
    M(SUB): return is(same ? Do::Zero : Do::Sub);
    M(ADC): return is(Do::Adc);
    M(SBB): return is(Do::Sbb);
    M(CMP): return is(Do::Cmp);
    M(INC): return is(Do::Inc);
    M(DEC): return is(Do::Dec);
    M(NEG): return is(Do::Neg);
    M(NOT): return is(Do::Not);
    M(AND): return is(Do::And);
    M(ANDN): return is(Do::AndNot);
    M(OR): return is(Do::Or);
    M(XOR): return is(same ? Do::Zero : Do::Xor);
    M(TEST): if (same) op.right = {Arg::Immediate, 0, 8}; return is(same ? Do::Cmp : Do::Test);
    M(XCHG): if (op.stores) op.what = Do::Atomic; return is(Do::Exchange);
    M(IMUL): if (count == 1 && op.to.size < 4) break; return is(count == 1 ? Do::MulWideSigned : Do::Mul);
    M(MUL): if (op.to.size < 4) break; return is(Do::MulWide);
    M(DIV): if (op.to.size < 4) break; return is(Do::Div);
    M(IDIV): if (op.to.size < 4) break; return is(Do::DivSigned);
    M(SHL): M(SHLX): return is(Do::Shl);
    M(SHR): M(SHRX): return is(Do::Shr);
    M(SAR): M(SARX): return is(Do::Sar);
    M(JMP): return is(Do::Jump);
    M(CALL): return is(Do::Call);
    M(RET): return is(count == 0 ? Do::Return : Do::Refuse);
    M(PUSH): return is(wide ? Do::Push : Do::Refuse);
    M(POP): return is(wide && op.to.type == Arg::General ? Do::Pop : Do::Refuse);
    M(LEAVE): return is(wide ? Do::Leave : Do::Refuse);
    M(MOVD): M(MOVQ): M(VMOVD): M(VMOVQ): return is(Do::LaneMove);
    M(MOVDQA): M(MOVDQU): M(MOVAPS): M(MOVUPS): M(VMOVDQA): M(VMOVDQU): M(VMOVAPS): M(VMOVUPS):
    M(VMOVDQA32): M(VMOVDQA64): M(VMOVDQU32): M(VMOVDQU64):
      if (op.to.size == 16) return is(Do::VectorMove);
      break;
    M(PUNPCKLQDQ): M(VPUNPCKLQDQ): M(MOVHPS): M(VMOVHPS): M(MOVLHPS): M(VMOVLHPS):
      if (op.to.type == Arg::Vector && op.to.size <= 16) return is(Do::VectorPair);
      break;
    M(PADDQ): M(VPADDQ): if (op.to.size == 16) return is(Do::VectorAdd); break;
    M(MOVSS): M(MOVSD): M(VMOVSS): M(VMOVSD): if (op.bytes != 0) return is(Do::LaneMove); break;
    M(PXOR): M(XORPS): M(XORPD): M(VPXOR): M(VXORPS): M(VXORPD):
      if (op.right.type == Arg::Vector && op.left.number == op.right.number) return is(Do::VectorZero);
      break;
    M(COMISS): M(UCOMISS): M(VCOMISS): M(VUCOMISS): return op.right.size = 4, is(Do::FloatCompare);
    M(COMISD): M(UCOMISD): M(VCOMISD): M(VUCOMISD): return op.right.size = 8, is(Do::FloatCompare);
    M(VPINSRQ): return is(Do::LaneInsert);
    M(PEXTRQ): M(VPEXTRQ): return is(Do::LaneExtract);
    M(UD0): M(UD1): M(UD2): M(STD): M(POPFQ): M(VZEROALL): M(CLZERO): M(ENTER): M(WRFSBASE): M(WRPKRU):
      return op;
    default: break;
  }
    // clang-format on
#undef M
  return is(hidden_store || jumps ? Do::Refuse : Do::Other);
}

}  // namespace keyspan::x86::ahead
