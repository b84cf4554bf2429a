#pragma once

// A dynamic program that the shim was not preloaded into has libc's sem_open and sem_unlink. The tracer finds
// them by the names that they give to link and unlink.

#include <optional>

#include "programs/marshal.h"

namespace keyspan::shim {

inline constexpr char kSemaphoreFolder[] = "/dev/shm/";

// The address of the name that the call makes or removes; 0 for any other call.
constexpr uintptr_t linked_path(const programs::SystemCall& call) {
  return call.number == SYS_link ? call.arguments[1] : call.number == SYS_unlink ? call.arguments[0] : 0;
}

// For a call whose linked_path is in that folder. Empty if it is to go on to the kernel.
std::optional<long> semaphore_file_call(const programs::SystemCall& call);

}  // namespace keyspan::shim
