#include "shim/locks/file_locks.h"

#include <unistd.h>

#include <atomic>

#include "shim/files/devices.h"
#include "shim/locks/local_locks.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

KS_NEXT(flock, int(int, int))
KS_NEXT(lockf, int(int, int, off_t))
KS_NEXT(fcntl, int(int, int, ...))

constinit Latest<std::atomic<uint64_t>, 64> empty_files{};
constinit Latest<std::atomic<uint64_t>, 256> tried_files{};

uint64_t identity_of(const struct statx& file) { return file.stx_ino << 32 ^ file.stx_btime.tv_nsec; }

// A new file is empty at its first lock. One that still is at the next guards something other than itself.
bool stays_empty(const struct statx& file) {
  if (file.stx_size == 0 && (file.stx_mask & STATX_BTIME) != 0) return !empty_files.add(identity_of(file));
  for (std::atomic<uint64_t>& known : empty_files.values()) {
    if (known == identity_of(file)) known = 0;
  }
  return false;
}

// A mutex is taken again. Java, for one, tries a file of its own once.
bool may_be_tried_again(const struct statx& file) {
  return tried_files.is_full() || !tried_files.add(identity_of(file));
}

// A lock on several bytes is for the data that will be there. A `length` of 0 stands for the whole file.
// One that is only tried is never refused: HDF5 tries a file that it has just truncated.
bool allows_lock_on(int descriptor, off_t length, bool waits) {
  using enum sysv::Sighting::Reach;
  const bool is_token = length == 0 || length == 1;
  struct statx file{};
  constexpr unsigned kWanted = kMountAndTimes | STATX_TYPE | STATX_SIZE;
  if ((!waits && !is_token) ||
      marked(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kWanted, &file) != 0 ||
      !S_ISREG(file.stx_mode))
    return true;
  if (!waits && !may_be_tried_again(file)) return true;
  const sysv::Sighting::Reach reach = place_of({descriptor, "", AT_EMPTY_PATH}, file).reach;
  return (reach != Local && reach != Private) || note_file_lock(waits && is_token && stays_empty(file));
}

template <class Lock, class Review>
int reviewed(Lock lock, Review allows) {
  if (may_refuse_file_locks()) return allows() ? lock() : to_libc(-ENOLCK);
  const int result = lock();
  if (result == 0) allows();
  return result;
}

}  // namespace

bool allows_file_lock(const programs::SystemCall& call) {
  struct flock lock{.l_type = F_WRLCK};
  if (call.number == SYS_fcntl && !OwnMemory().read(call.arguments[2], &lock, sizeof(lock))) return true;
  return !may_be_mutex(call, lock) ||
         allows_lock_on(static_cast<int>(call.arguments[0]), lock.l_len, awaits_file_lock(call));
}

KS_REPLACE_FOR_LIBC(int, flock, "2.2.5", int descriptor, int operation) {
  const programs::SystemCall call{SYS_flock, {descriptor, operation}};
  const auto lock = [&] { return next_flock.get()(descriptor, operation); };
  return takes_file_lock(call) ? reviewed(lock, [&] { return allows_file_lock(call); }) : lock();
}

KS_TWINS(int, lockf, lockf64, int descriptor, int command, off_t length) {
  const auto lock = [&] { return next_lockf.get()(descriptor, command, length); };
  if (command != F_LOCK && command != F_TLOCK) return lock();
  return reviewed(lock, [&] { return allows_lock_on(descriptor, length, command == F_LOCK); });
}

// The last is in a register, so it is harmless to read when it was not passed.
KS_TWINS(int, fcntl, fcntl64, int descriptor, int command, long argument) {
  const programs::SystemCall call{SYS_fcntl, {descriptor, command, argument}};
  const auto lock = [&] { return next_fcntl.get()(descriptor, command, argument); };
  return takes_file_lock(call) ? reviewed(lock, [&] { return allows_file_lock(call); }) : lock();
}

}  // namespace keyspan::shim
