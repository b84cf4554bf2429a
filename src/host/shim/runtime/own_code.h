#pragma once

#include <cstddef>
#include <cstdint>

namespace keyspan::shim {

bool touches_own_code(uintptr_t start, size_t length);

}  // namespace keyspan::shim
