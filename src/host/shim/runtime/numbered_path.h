#pragma once

#include <cstdint>
#include <cstring>

namespace keyspan::shim {

// A short path with a number in it, made without libc's formatting.
struct NumberedPath {
  NumberedPath(const char* before, uint32_t number, const char* after = "") {
    char* end = stpcpy(text, before);
    for (uint32_t rest = number; rest >= 10; rest /= 10) ++end;
    stpcpy(end + 1, after);
    do *end-- = static_cast<char>('0' + number % 10);
    while ((number /= 10) != 0);
  }

  char text[48] = {};
};

}  // namespace keyspan::shim
