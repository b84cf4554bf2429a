#pragma once

#include <Zydis/Zydis.h>

#include "x86/translate.h"

namespace keyspan::x86 {

struct Decoded {
  ZydisDecodedInstruction head;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands;
};

// Empty unless `code` has a whole instruction at `rip` whose addresses are 64 bits wide.
inline std::optional<Decoded> decode(const Code& code, uint64_t rip) {
  if (rip - code.address >= code.bytes.size()) return std::nullopt;
  const std::string_view bytes = code.bytes.substr(rip - code.address);
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  Decoded decoded{};
  auto& [head, operands] = decoded;
  if (!ZYAN_SUCCESS(ZydisDecoderDecodeFull(&decoder, bytes.data(), bytes.size(), &head, operands.data())) ||
      head.address_width != 64) {
    return std::nullopt;
  }
  return decoded;
}

// The number of the 64-bit register that holds a general one.
std::optional<uint8_t> general_number(ZydisRegister name);

// False if an Instruction cannot name the operand's address. `next` is the following instruction's.
bool set_address(const ZydisDecodedOperand& operand, uint64_t next, Instruction& instruction);

// Empty unless it works on general registers and can be run.
std::optional<Instruction> translate_general(const Decoded& decoded, uint64_t rip);

// The same for any instruction. A vector register that it names is added to `vectors`.
std::optional<Instruction> translate_decoded(const Decoded& decoded, uint64_t rip,
                                             std::vector<uint8_t>& vectors);

// Whether it may keep later loads from passing earlier stores.
bool is_fence(const ZydisDecodedInstruction& head);

}  // namespace keyspan::x86
