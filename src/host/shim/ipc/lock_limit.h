#pragma once

#include <optional>

#include "abi/marshal.h"

namespace keyspan::shim {

// Makes a SHM_LOCK to which RLIMIT_MEMLOCK applies; nothing for any other call. No home knows the sum of a
// user's locked segments. The caller can be trusted with it, because the flag holds no memory on any machine.
std::optional<long> lock_within_limit(const programs::SystemCall& call);

}  // namespace keyspan::shim
