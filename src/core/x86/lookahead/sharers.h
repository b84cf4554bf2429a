#pragma once

// Which of a thread's variables another thread can change behind its back.

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// The part of a function that holds `rip`, if its file has a table for unwinding.
std::optional<Span> function_at(View& view, uint64_t rip);

// Whether the instruction's operand is a slot of its function's frame whose address the function never takes.
// Nobody else can then know where it is.
bool uses_own_slot(View& view, const Op& op);

}  // namespace keyspan::x86::ahead
