#pragma once

// flock, lockf and fcntl's locks. On a file that is not shared, each machine has its own.

#include <fcntl.h>
#include <sys/file.h>

#include "abi/marshal.h"

namespace keyspan::shim {

// Room for a pid and a machine's name.
inline constexpr uint64_t kLargestLockFile = 64;

// Whether the call waits for its turn, as for a mutex. A shared lock guards a file.
constexpr bool awaits_file_lock(const programs::SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1]);
  return call.number == SYS_flock
             ? command == LOCK_EX
             : call.number == SYS_fcntl && (command == F_SETLKW || command == F_OFD_SETLKW);
}

constexpr bool tries_file_lock(const programs::SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1]);
  return call.number == SYS_flock
             ? command == (LOCK_EX | LOCK_NB)
             : call.number == SYS_fcntl && (command == F_SETLK || command == F_OFD_SETLK);
}

constexpr bool takes_file_lock(const programs::SystemCall& call) {
  return awaits_file_lock(call) || tries_file_lock(call);
}

// Whether fcntl's lock may stand for a mutex. Databases try locks far into their own files.
constexpr bool may_be_mutex(const programs::SystemCall& call, const struct flock& lock) {
  return lock.l_type == F_WRLCK && (awaits_file_lock(call) || lock.l_start == 0);
}

// Call once the lock is held. This may wait for other nodes, and a handler that ran meanwhile would not have
// interrupted the lock.
void review_file_lock(const programs::SystemCall& call);

}  // namespace keyspan::shim
