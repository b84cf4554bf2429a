#pragma once

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// The counters that can end a loop whatever memory holds. `framed` says that rbp points into the stack.
const std::vector<Count>& counts_of(View& view, FlowGraph& graph, int loop, bool framed);

}  // namespace keyspan::x86::ahead
