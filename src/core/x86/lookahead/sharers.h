#pragma once

// Which of a thread's variables can be changed behind its back, by a signal's handler or another thread.

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// Adds the globals that the handlers at `pending` store to. False if they may change others and come back.
bool survey_handlers(View& view, std::vector<uint64_t> pending, uint64_t fs_base, std::vector<Span>& stored);

// The part of a function that holds `rip`, if its file has a table for unwinding.
std::optional<Span> function_at(View& view, uint64_t rip);

// Whether the instruction's operand is a slot of its function's frame whose address the function never takes.
// Nobody else can then know where it is.
bool uses_own_slot(View& view, const Op& op);

}  // namespace keyspan::x86::ahead
