#include "x86/summary.h"

#include "x86/decode.h"

namespace keyspan::x86 {
namespace {

bool never_returns(const ZydisDecodedInstruction& head) {
  return head.meta.category == ZYDIS_CATEGORY_SYSCALL || head.meta.category == ZYDIS_CATEGORY_INTERRUPT ||
         head.meta.category == ZYDIS_CATEGORY_SYSTEM || (head.attributes & ZYDIS_ATTRIB_IS_PRIVILEGED) != 0 ||
         head.mnemonic == ZYDIS_MNEMONIC_UD0 || head.mnemonic == ZYDIS_MNEMONIC_UD1 ||
         head.mnemonic == ZYDIS_MNEMONIC_UD2;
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
      const std::optional<uint8_t> number = general_number(operand.reg.value);
      if (number && (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) summary.writes |= 1U << *number;
    } else if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      // A string instruction moves its pointers.
      if (operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN && general_number(operand.mem.base))
        summary.writes |= 1U << general_number(operand.mem.base).value_or(0);
    }
  }
  return summary;
}

}  // namespace keyspan::x86
