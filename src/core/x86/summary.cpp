#include "x86/summary.h"

#include "x86/decode.h"

namespace keyspan::x86 {
namespace {

using Store = Summary::Store;

bool never_returns(const ZydisDecodedInstruction& head) {
  return head.meta.category == ZYDIS_CATEGORY_SYSCALL || head.meta.category == ZYDIS_CATEGORY_INTERRUPT ||
         head.meta.category == ZYDIS_CATEGORY_SYSTEM || (head.attributes & ZYDIS_ATTRIB_IS_PRIVILEGED) != 0 ||
         head.mnemonic == ZYDIS_MNEMONIC_UD0 || head.mnemonic == ZYDIS_MNEMONIC_UD1 ||
         head.mnemonic == ZYDIS_MNEMONIC_UD2;
}

bool is_masked(const ZydisDecodedInstruction& head) {
  return (head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX && head.raw.evex.aaa != 0) ||
         std::string_view(ZydisMnemonicGetString(head.mnemonic)).find("mask") != std::string_view::npos;
}

Store kind_of_store(const ZydisDecodedInstruction& head, const ZydisDecodedOperand& operand, uint64_t rip,
                    Instruction& place) {
  if (!set_address(operand, rip + head.length, place) || operand.mem.type != ZYDIS_MEMOP_TYPE_MEM ||
      operand.size == 0 || operand.size > 8 * sizeof(Vector) ||
      head.meta.category == ZYDIS_CATEGORY_BITBYTE) {
    return Store::Anywhere;
  }
  if (head.meta.category == ZYDIS_CATEGORY_STRINGOP && (head.attributes & ZYDIS_ATTRIB_HAS_REP) != 0)
    return Store::Repeated;
  if (operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN || head.meta.category == ZYDIS_CATEGORY_POP)
    return Store::Anywhere;
  return (operand.actions & ZYDIS_OPERAND_ACTION_WRITE) != 0 && !is_masked(head) ? Store::Certain
                                                                                 : Store::Possible;
}

void add_register(const ZydisDecodedOperand& operand, Summary& summary) {
  const std::optional<uint8_t> number = general_number(operand.reg.value);
  if (!number) return;
  const bool overwrites = operand.actions == ZYDIS_OPERAND_ACTION_WRITE && operand.size >= 32;
  if (!overwrites) summary.reads |= 1U << *number;
  if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) summary.writes |= 1U << *number;
}

bool is_zeroing(const Instruction& instruction) {
  return (instruction.operation == Operation::Xor || instruction.operation == Operation::Subtract) &&
         instruction.target.kind == Operand::Kind::Register && instruction.target.size >= 4 &&
         instruction.source.kind == Operand::Kind::Register &&
         instruction.source.number == instruction.target.number;
}

}  // namespace

std::optional<Summary> summarize(const Code& code, uint64_t rip) {
  const std::optional<Decoded> decoded = decode(code, rip);
  if (!decoded || never_returns(decoded->head)) return std::nullopt;
  const ZydisDecodedInstruction& head = decoded->head;
  Summary summary{.runnable = translate_general(*decoded, rip), .length = head.length};
  if (summary.runnable && summary.runnable->operation == Operation::Nothing) return summary;

  for (const ZydisDecodedOperand& operand : std::span(decoded->operands.data(), head.operand_count)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) {
      if (operand.reg.value == ZYDIS_REGISTER_RIP && !summary.runnable) return std::nullopt;
      add_register(operand, summary);
    } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      // A string instruction moves its pointers.
      if (operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN && general_number(operand.mem.base))
        summary.writes |= 1U << general_number(operand.mem.base).value_or(0);
      if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) continue;
      summary.store =
          summary.store == Store::None ? kind_of_store(head, operand, rip, summary.place) : Store::Anywhere;
      summary.size = operand.size / 8;
    }
  }
  if (summary.runnable && is_zeroing(*summary.runnable)) summary.reads = 0;
  if (const ZydisAccessedFlags* flags = head.cpu_flags) {
    summary.flags_read = flags->tested;
    summary.flags_defined = flags->modified | flags->set_0 | flags->set_1;
    summary.flags_changed = summary.flags_defined | flags->undefined;
    // A shift by nothing leaves the flags as they were.
    if (head.meta.category == ZYDIS_CATEGORY_SHIFT) summary.flags_defined = 0;
  }
  return summary;
}

}  // namespace keyspan::x86
