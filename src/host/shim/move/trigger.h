#pragma once

// Decides when a forked child of a program that `keyspan run --spread-forks` names moves to another node: at
// its first System V call or thread, or once it has computed for a while. By then it has closed what it does
// not need, and it has no SEM_UNDO yet. It is tried once. A child that soon executes a program never gets
// there.

#include <atomic>

namespace keyspan::shim {

// Null except in such a child, until it has been tried.
inline constinit std::atomic<bool (*)()> due_move = nullptr;

// Call as a function of the program's begins. True if a signal's handler has run meanwhile.
inline bool move_if_due() {
  auto* const move = due_move.load(std::memory_order_relaxed);
  return move != nullptr && move();
}

}  // namespace keyspan::shim
