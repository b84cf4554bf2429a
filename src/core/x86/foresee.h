#pragma once

#include <functional>
#include <string>

#include "x86/translate.h"

namespace keyspan::x86 {

inline constexpr size_t kUsualSteps = 4000;  // instructions, which take about as long as a round trip

// Addresses. Every page that they overlap is meant.
struct Span {
  uint64_t start = 0;
  uint64_t end = 0;

  bool operator==(const Span&) const = default;
};

// Reads the thread's stack further up than was given. Gives nothing for other memory.
using ReadStack = std::function<std::string(Span)>;

// Pages that a thread is bound to write, unless a signal stops it, in order. Runs its code ahead from
// `registers` up to the first call, return or branch on unknown data. Of memory it knows only the stack,
// which no other thread is taken to change. A counted loop costs three laps, however long it is.
std::vector<Span> foresee_stores(const Code& code, const Registers& registers, const Code& stack,
                                 size_t most_steps = kUsualSteps, const ReadStack& read_stack = {});

}  // namespace keyspan::x86
