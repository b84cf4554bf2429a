#include "shim/runtime/own_code.h"

// The bounds of the shim's code, from the linker.
extern "C" [[gnu::visibility("hidden")]] const char __ehdr_start[], __etext[];

namespace keyspan::shim {

bool touches_own_code(uintptr_t start, size_t length) {
  return start < reinterpret_cast<uintptr_t>(__etext) &&
         start + length > reinterpret_cast<uintptr_t>(__ehdr_start);
}

}  // namespace keyspan::shim
