#pragma once

// Needs no C++ runtime.

namespace keyspan::sysv {

// A command of shmctl. It gives 1 if another node made the segment, and else 0. A pid cannot tell that: a
// spread worker has another node's, and a node gets new ones when it restarts.
inline constexpr int kIsMadeElsewhere = 0x6b74;

}  // namespace keyspan::sysv
