#pragma once

// A proof ignores the handlers that wait at a shut latch. This judges the others, which keep firing.

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// Whether it soon returns, or crashes before anybody can know that it ran. Adds the globals that it stores to
// to `stored`, and sets `changes_anything` if it stores through a pointer.
bool is_harmless_handler(View& view, uint64_t handler, uint64_t fs_base, std::vector<Span>& stored,
                         bool& changes_anything);

}  // namespace keyspan::x86::ahead
