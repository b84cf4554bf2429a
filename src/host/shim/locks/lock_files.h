#pragma once

// Locks that are taken by making a file or folder, and given up by removing it. Only the removal shows that
// it was a lock, and a program that is ended then leaves none behind. Everything here leaves errno alone.

#include <fcntl.h>

#include <optional>

#include "abi/marshal.h"
#include "shim/locks/split_locks.h"

namespace keyspan::shim {

constexpr bool is_exclusive(long open_flags) {
  return (open_flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
}

// The address of the path that the call makes only if it is absent, or 0.
constexpr uintptr_t exclusively_created(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  if (call.number == SYS_mkdir || (call.number == SYS_open && is_exclusive(b))) return a;
  return call.number == SYS_mkdirat || call.number == SYS_link ||
                 (call.number == SYS_openat && is_exclusive(c))
             ? b
             : 0;
}

// Call after a call that makes `path` only if it is absent, with its errno or 0. `descriptor` may be -1.
void note_exclusive_creation(const char* path, int error, int descriptor, const void* caller);

// The same for any system call that has given `result`.
void note_exclusive_creation(const programs::SystemCall& call, long result);

// Make it before the removal.
class LockRemoval {
 public:
  LockRemoval(int folder, const char* path);

  bool may_be_lock() const { return place_.path != 0; }

  // Passes on the removal's result, which is 0 on success.
  long finish(long result) const;

 private:
  LocalPlace place_;
  Evidence evidence_ = Evidence::MayBeLock;
};

// For unlink, unlinkat or rmdir. Empty if the call is to go on to the kernel.
std::optional<long> remove_lock_file(const programs::SystemCall& call);

}  // namespace keyspan::shim
