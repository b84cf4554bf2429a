#pragma once

// A dynamic program that the shim was not preloaded into has libc's sem_open and sem_unlink. The tracer finds
// them by the names that they give to open, link and unlink.

#include <fcntl.h>

#include <optional>
#include <string_view>

#include "abi/marshal.h"

namespace keyspan::shim {

inline constexpr char kSemaphoreFolder[] = "/dev/shm/";
inline constexpr std::string_view kGlibcsPrefix = "sem.";

constexpr std::string_view last_name(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  return path;
}

// By its text alone. musl's files have no prefix, so one must be named by its whole path.
constexpr bool may_be_semaphore_file(std::string_view path) {
  const std::string_view name = last_name(path);
  path.remove_suffix(name.size());
  return name.starts_with(kGlibcsPrefix) || path == kSemaphoreFolder;
}

// The address of the name that the call makes, removes or opens as sem_open would; 0 for any other call.
constexpr uintptr_t semaphore_path(const programs::SystemCall& call) {
  if (call.number == SYS_link) return call.arguments[1];
  if (call.number == SYS_unlink) return call.arguments[0];
  if (call.number != SYS_open && call.number != SYS_openat) return 0;
  const long* path = call.arguments + (call.number == SYS_openat ? 1 : 0);
  return (path[1] & (O_ACCMODE | O_NOFOLLOW | O_CREAT)) == (O_RDWR | O_NOFOLLOW) ? path[0] : 0;
}

// Whether an open semaphore of the cluster is in the page that starts at this address.
bool has_named_semaphore(uintptr_t page);

// Gives this machine a link for each of the user's semaphores, so that a clean-up by pattern finds them.
void show_semaphores();

// The same, if this folder, which is about to be listed, is theirs.
void review_listing(int folder);

// For a call whose semaphore_path is in that folder. Empty if it is to go on to the kernel.
std::optional<long> semaphore_file_call(const programs::SystemCall& call);

// For unlink or unlinkat: removing a semaphore's file unlinks the semaphore. Empty if the file is the
// kernel's to remove. `may_be_musls` if the call may be musl's sem_unlink, whose file can be on another node.
std::optional<long> review_removal(const programs::SystemCall& call, bool may_be_musls = false);

}  // namespace keyspan::shim
