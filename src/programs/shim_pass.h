#pragma once

#include <cstdint>

namespace keyspan::programs {

// The seccomp filter lets SYS_semop through when its sixth argument is this: the shim's one real semop, on
// the exit bell. It is no secret, since the bell is the only object in the node's IPC namespace.
inline constexpr uint64_t kShimPass = 0x6b65797370616e21;

}  // namespace keyspan::programs
