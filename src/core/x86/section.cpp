#include "x86/section.h"

#include <algorithm>
#include <cstring>

namespace keyspan::x86 {
namespace {

constexpr unsigned kMostSteps = 2048;

// The operand may lie across two pages.
Flow execute_in_window(const Instruction& instruction, Registers& registers, uint64_t place,
                       PageSource pages) {
  const size_t size = instruction.memory()->size;
  const size_t head = std::min(size, kPageSize - place % kPageSize);
  char* first = pages(place / kPageSize) + place % kPageSize;
  if (head == size) return execute(instruction, registers, first);
  char* second = pages(place / kPageSize + 1);
  std::array<char, sizeof(Vector)> joined;
  std::memcpy(joined.data(), first, head);
  std::memcpy(joined.data() + head, second, size - head);
  const Flow flow = execute(instruction, registers, joined.data());
  std::memcpy(first, joined.data(), head);
  std::memcpy(second, joined.data() + head, size - head);
  return flow;
}

Flow step(const Instruction& instruction, Registers& registers, const Window& window, PageSource pages) {
  const Operand* memory = instruction.memory();
  if (memory == nullptr) return execute(instruction, registers, nullptr);
  const uint64_t address = address_of(instruction, registers);
  if (!window.has(address, memory->size)) {
    char* own = find_constant(instruction, registers);
    return own == nullptr ? Flow::Trap : execute(instruction, registers, own);
  }
  if ((instruction.stores() && !window.writable) || instruction.numbers_a_bit() ||
      (instruction.aligned && address % memory->size != 0))
    return Flow::Trap;
  return execute_in_window(instruction, registers, address - window.address, pages);
}

}  // namespace

bool well_formed(const Section& section) {
  size_t bytes = 0;
  for (const Constant& constant : section.registers.constants) bytes += constant.bytes.size();
  return bytes <= kMaxSectionBytes && section.window.size % kPageSize == 0 &&
         well_formed(section.program, section.registers, kMaxSectionInstructions, kMaxSectionConstants);
}

std::optional<Registers> run(const Section& section, PageSource pages) {
  Registers registers = section.registers;
  uint8_t next = 0;
  for (unsigned steps = 0; steps < kMostSteps && next != kNone; ++steps) {
    const Instruction& instruction = section.program[next];
    if (instruction.operation == Operation::Finish) return registers;
    const Flow flow = step(instruction, registers, section.window, pages);
    if (flow == Flow::Trap) break;
    next = flow == Flow::Jump ? instruction.taken : instruction.next;
  }
  return std::nullopt;
}

}  // namespace keyspan::x86
