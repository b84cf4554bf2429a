#pragma once

#include "x86/translate.h"

namespace keyspan::x86 {

inline constexpr size_t kUsualSteps = 4000;  // instructions, which take about as long as a round trip

// Addresses. Every page that they overlap is meant.
struct Span {
  uint64_t start = 0;
  uint64_t end = 0;

  bool operator==(const Span&) const = default;
};

// Pages that a thread is bound to write, unless a signal stops it, in order. Runs its code ahead from
// `registers` up to the first call, return or branch on unknown data. Of memory it knows only `stack`, which
// nobody else may be able to change. A counted loop costs three laps, however long it is.
std::vector<Span> foresee_stores(const Code& code, const Registers& registers, const Code& stack,
                                 size_t most_steps = kUsualSteps);

}  // namespace keyspan::x86
