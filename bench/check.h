// How a benchmark fails: a figure counts only if every answer was right.
#pragma once

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

namespace keyspan::bench {

inline void expect(bool condition, const char* claim) {
  if (!condition) throw std::runtime_error(std::string("wrong answer: expected that ") + claim);
}

// Passes on the result of a system call, or throws its errno.
template <typename Result>
Result checked(Result result, const char* call) {
  if (result == -1) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

}  // namespace keyspan::bench
