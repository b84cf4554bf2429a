#include "x86/foresee.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "x86/decode.h"

namespace keyspan::x86 {
namespace {

constexpr int kFurthest = 16;  // instructions

std::span<const ZydisDecodedOperand> operands_of(const Decoded& decoded) {
  return {decoded.operands.data(), decoded.head.operand_count};
}

bool touches_memory(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type != ZYDIS_MEMOP_TYPE_AGEN;
}

bool is_masked(const ZydisDecodedInstruction& head) {
  return (head.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX && head.raw.evex.aaa != 0) ||
         std::string_view(ZydisMnemonicGetString(head.mnemonic)).find("mask") != std::string_view::npos;
}

bool writes(const Decoded& decoded, ZydisRegister whole) {
  return whole != ZYDIS_REGISTER_NONE && std::ranges::any_of(operands_of(decoded), [&](const auto& operand) {
           return operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
                  (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0 &&
                  ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, operand.reg.value) == whole;
         });
}

bool may_leave(const Decoded& decoded) {
  return decoded.head.meta.category == ZYDIS_CATEGORY_SYSCALL ||
         decoded.head.meta.category == ZYDIS_CATEGORY_INTERRUPT ||
         std::ranges::any_of(operands_of(decoded), [](const auto& operand) {
           return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value == ZYDIS_REGISTER_RIP;
         });
}

bool overwrites(const Decoded& decoded, const ZydisDecodedOperand& loaded) {
  const ZydisDecodedOperand& target = decoded.operands[0];
  const auto address = [](const auto& m) {
    return std::tie(m.segment, m.base, m.index, m.scale, m.disp.value);
  };
  return touches_memory(target) && (target.actions & ZYDIS_OPERAND_ACTION_WRITE) != 0 &&
         !is_masked(decoded.head) && target.size >= loaded.size && address(target.mem) == address(loaded.mem);
}

// Keeps `loaded` naming the same place after the instruction, if it can. A loop often steps its pointer
// between the load and the store.
bool follow(const Decoded& decoded, ZydisDecodedOperand& loaded) {
  auto& place = loaded.mem;
  const int64_t weight =
      (writes(decoded, place.base) ? 1 : 0) + (writes(decoded, place.index) ? place.scale : 0);
  if (weight == 0) return true;
  const auto& [head, operands] = decoded;
  const bool adds = head.mnemonic == ZYDIS_MNEMONIC_ADD;
  if ((!adds && head.mnemonic != ZYDIS_MNEMONIC_SUB) || head.operand_width != 64 ||
      operands[1].type != ZYDIS_OPERAND_TYPE_IMMEDIATE) {
    return false;
  }
  place.disp.value -= (adds ? weight : -weight) * operands[1].imm.value.s;
  return true;
}

}  // namespace

bool loads_to_update(const Code& code, uint64_t rip) {
  std::optional<Decoded> decoded = decode(code, rip);
  if (!decoded || std::ranges::count_if(operands_of(*decoded), touches_memory) != 1) return false;
  ZydisDecodedOperand loaded = *std::ranges::find_if(operands_of(*decoded), touches_memory);
  if (loaded.mem.type != ZYDIS_MEMOP_TYPE_MEM || loaded.mem.base == ZYDIS_REGISTER_RIP) return false;
  for (int count = 0; count < kFurthest; ++count) {
    if (may_leave(*decoded) || !follow(*decoded, loaded)) return false;
    rip += decoded->head.length;
    decoded = decode(code, rip);
    if (!decoded) return false;
    if (overwrites(*decoded, loaded)) return true;
  }
  return false;
}

}  // namespace keyspan::x86
