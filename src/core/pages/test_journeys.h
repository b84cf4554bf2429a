#pragma once

// Remote executions for tests and the simulator, whose threads have no machine code.

#include "pages/memory.h"

namespace keyspan::pages {

// Adds to the word at `offset`, or only loads it if `amount` is 0. Its old value comes back in the first
// register.
inline Journey fetch_and_add(int32_t offset, uint64_t amount) {
  using Kind = x86::Operand::Kind;
  const x86::Operand word{Kind::Memory, 0, 8};
  const x86::Operand first{Kind::Register, x86::kRax, 8};
  const x86::Instruction add{x86::Operation::ExchangeAdd, word, first};
  const x86::Instruction load{x86::Operation::Move, first, word};
  Journey journey{.program = {amount == 0 ? load : add}, .registers = {.general = {amount}}};
  journey.program.front().displacement = offset;
  return journey;
}

// Sets the word at `offset` to `wanted` if it is `expected`, and otherwise tries again if it `spins`. What it
// found comes back in the first register.
inline Journey compare_and_swap(int32_t offset, uint64_t expected, uint64_t wanted, bool spins) {
  using Kind = x86::Operand::Kind;
  using enum x86::Operation;
  constexpr uint8_t kNotEqual = 5;
  const x86::Operand first{Kind::Register, x86::kRax, 8};
  const x86::Operand second{Kind::Register, x86::kRcx, 8};
  const x86::Operand third{Kind::Register, x86::kRdx, 8};
  return {.program = {{.operation = Move, .target = first, .source = third, .next = 1},
                      {.operation = CompareExchange,
                       .target = {Kind::Memory, 0, 8},
                       .source = second,
                       .displacement = offset,
                       .next = spins ? uint8_t{2} : x86::kNone},
                      {.operation = JumpIf, .condition = kNotEqual, .immediate = -1, .taken = 0}},
          .registers = {.general = {expected + 1, wanted, expected}}};
}

// Adds 1 to the first words of a segment's first two pages, whose old values come back in the first two
// registers. It fails between the two if the first had any of the `fatal_bits`.
inline Section count_twice(SegmentId segment, int32_t fatal_bits = 0) {
  using Kind = x86::Operand::Kind;
  using enum x86::Operation;
  constexpr uint8_t kEqual = 4;
  const x86::Operand word{Kind::Memory, 0, 8};
  const x86::Operand first{Kind::Register, x86::kRax, 8};
  const x86::Program program = {{.operation = ExchangeAdd, .target = word, .source = first, .next = 1},
                                {.operation = Test,
                                 .target = first,
                                 .source = {Kind::Immediate, 0, 8},
                                 .immediate = fatal_bits,
                                 .next = 2},
                                {.operation = JumpIf, .condition = kEqual, .taken = 3},
                                {.operation = ExchangeAdd,
                                 .target = word,
                                 .source = {Kind::Register, x86::kRcx, 8},
                                 .displacement = kPageSize,
                                 .next = 4},
                                {.operation = Finish}};
  return {segment, 0, {program, {.general = {1, 1}}, {0, 2 * kPageSize, true}}};
}

// Does the same where the page is mapped.
inline x86::Registers run_here(Journey journey, char* page) {
  x86::run(journey.program, journey.registers, 0, std::span<char, kPageSize>(page, kPageSize));
  return journey.registers;
}

}  // namespace keyspan::pages
