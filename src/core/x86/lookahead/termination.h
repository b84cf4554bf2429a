#pragma once

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// Whether a loop ends whatever memory holds, provided that its inner loops and its calls do. Either each lap
// tests a counter, or all its tests depend only on arithmetic on its own variables, as in `n *= 2`. So it is
// no wait for another thread. `framed` says that rbp points into the stack.
bool loop_ends(View& view, FlowGraph& graph, int loop, bool framed);

}  // namespace keyspan::x86::ahead
