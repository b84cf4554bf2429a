#pragma once

#include "x86/translate.h"

namespace keyspan::x86 {

// Whether the instruction at `rip` loads something that the thread is then bound to overwrite, a few
// instructions later and with no branch between, as `a[i] += x` does.
bool loads_to_update(const Code& code, uint64_t rip);

}  // namespace keyspan::x86
