#pragma once

#include <optional>

#include "programs/marshal.h"

namespace keyspan::shim {

// Makes a call of the readv or writev family, or vmsplice, if the kernel must not be given it as it is.
std::optional<long> vectored_io(const programs::SystemCall& call);

}  // namespace keyspan::shim
