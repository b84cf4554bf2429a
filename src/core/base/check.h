#pragma once

namespace keyspan {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

// Set only by the simulator and by tests. Each step then ends with a check of the whole state, which is slow.
inline bool checks_every_step = false;

}  // namespace keyspan

// An invariant, checked in every build: a stopped node is better than a wrong one.
#define KS_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::keyspan::check_failed(#condition, __FILE__, __LINE__))
