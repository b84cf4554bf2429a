#pragma once

// A node's pid namespace lies in an outer one, which limits its tasks; see warden/init_process.cpp.

#include <linux/sched.h>
#include <sys/types.h>

#include <array>
#include <cerrno>
#include <cstdint>

namespace keyspan::os {

// The kernel hands out no pid below this one once it has passed it.
inline constexpr pid_t kReservedPids = 300;

// Returns clone(child), a pid or -errno, for a helper that is to have `pid` in a node. If the node has all
// the tasks that it may, the helper takes a reserved pid of the outer namespace.
template <class Clone>
long clone_with_pid(clone_args child, pid_t pid, const Clone& clone) {
  std::array<pid_t, 2> inner_and_outer{pid, kReservedPids};
  child.set_tid = reinterpret_cast<uintptr_t>(inner_and_outer.data());
  child.set_tid_size = 1;
  long result = clone(child);
  if (result != -EAGAIN) return result;
  child.set_tid_size = 2;
  while (--inner_and_outer[1] > 1) {
    if (result = clone(child); result != -EEXIST) return result;
  }
  return -EAGAIN;
}

}  // namespace keyspan::os
