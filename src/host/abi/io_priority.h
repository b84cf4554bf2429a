#pragma once

// The first argument of ioprio_get and ioprio_set. Some releases of <linux/ioprio.h> are not valid C++.

namespace keyspan::abi {

inline constexpr int kIoPriorityOfProcess = 1;
inline constexpr int kIoPriorityOfGroup = 2;

}  // namespace keyspan::abi
