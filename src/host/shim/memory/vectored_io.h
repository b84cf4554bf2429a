#pragma once

#include <optional>

#include "abi/marshal.h"

namespace keyspan::shim {

// Takes any system call. Makes a transfer to or from a segment if the kernel must not be given it as it is,
// and prepares it otherwise.
std::optional<long> vectored_io(const programs::SystemCall& call);

}  // namespace keyspan::shim
