#pragma once

// Remote executions for tests and the simulator, whose threads have no machine code.

#include <bit>

#include "pages/memory.h"

namespace keyspan::pages {

// Adds to the word at `offset`, or only loads it if `amount` is 0. Its old value comes back in the first
// register.
inline RemoteExecution fetch_and_add(int32_t offset, uint64_t amount) {
  using Kind = x86::Operand::Kind;
  const x86::Operand word{Kind::Memory, 0, 8};
  const x86::Operand first{Kind::Register, x86::kRax, 8};
  const x86::Instruction add{x86::Operation::ExchangeAdd, word, first};
  const x86::Instruction load{x86::Operation::Move, first, word};
  RemoteExecution execution{.program = {amount == 0 ? load : add}, .registers = {.general = {amount}}};
  execution.program.front().displacement = offset;
  return execution;
}

// Adds 1 to the word at `offset` if that is `guess`.
inline RemoteExecution add_if_it_is(uint16_t offset, uint64_t guess) {
  const auto word = [&](uint64_t value) {
    const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(value)>>(value);
    return x86::Piece{offset, {bytes.begin(), bytes.end()}};
  };
  return {.script = {{.loads = {word(guess)}, .stores = {word(guess + 1)}}}};
}

// Does the same where the page is mapped.
inline x86::Registers run_here(RemoteExecution execution, char* page) {
  const std::span<char, kPageSize> bytes(page, kPageSize);
  execution.script.empty() ? x86::run(execution.program, execution.registers, 0, bytes)
                           : x86::play(execution.script, execution.registers, bytes, {});
  return execution.registers;
}

}  // namespace keyspan::pages
