#pragma once

// A dynamic program that the shim was not preloaded into has libc's sem_open and sem_unlink. The tracer finds
// them by the names that they give to open, link and unlink.

#include <fcntl.h>

#include <optional>

#include "programs/marshal.h"

namespace keyspan::shim {

inline constexpr char kSemaphoreFolder[] = "/dev/shm/";

// The address of the name that the call makes, removes or opens as sem_open would; 0 for any other call.
constexpr uintptr_t semaphore_path(const programs::SystemCall& call) {
  if (call.number == SYS_link) return call.arguments[1];
  if (call.number == SYS_unlink) return call.arguments[0];
  if (call.number != SYS_open && call.number != SYS_openat) return 0;
  const long* path = call.arguments + (call.number == SYS_openat ? 1 : 0);
  return (path[1] & (O_ACCMODE | O_NOFOLLOW | O_CREAT)) == (O_RDWR | O_NOFOLLOW) ? path[0] : 0;
}

// For a call whose semaphore_path is in that folder. Empty if it is to go on to the kernel.
std::optional<long> semaphore_file_call(const programs::SystemCall& call);

}  // namespace keyspan::shim
