#pragma once

// KS_PLANTED_BUG("name") guards a deliberate bug, which shows that the simulator's checkers can fail. It is
// the constant false in the product. Only keyspan-sim compiles the files that use it a second time, with
// KEYSPAN_PLANTED_BUGS, so use it in .cpp files alone.

#ifdef KEYSPAN_PLANTED_BUGS

#include <string>

namespace keyspan {

inline std::string planted_bug;  // set by keyspan-sim --plant

}  // namespace keyspan

#define KS_PLANTED_BUG(name) (::keyspan::planted_bug == (name))

#else

#define KS_PLANTED_BUG(name) false

#endif
