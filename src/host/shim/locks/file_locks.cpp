#include "shim/locks/file_locks.h"

#include <unistd.h>

#include <atomic>

#include "shim/files/devices.h"
#include "shim/files/forwarded.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/split_locks.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"
#include "sysv/files/memo_names.h"

namespace keyspan::shim {
namespace {

KS_NEXT(flock, int(int, int))
KS_NEXT(lockf, int(int, int, off_t))
KS_NEXT(fcntl, int(int, int, ...))

struct LockedFile {
  std::atomic<uint64_t> identity;
  std::atomic<uint64_t> state;  // at its last lock
  std::atomic<uint32_t> repeats;
};

constinit Latest<LockedFile, 256> locked_files{};

// Null for a file's first lock.
LockedFile* find_or_add(uint64_t identity, uint64_t state) {
  for (LockedFile& known : locked_files.values()) {
    if (known.identity == identity) return &known;
  }
  LockedFile& added = locked_files.next();
  added.state = state;
  added.repeats = 0;
  added.identity = identity;
  return nullptr;
}

// A `length` of 0 stands for the whole file. A lock on several bytes is for the data that will be there.
//
// A mutex is taken again, whereas Java, for one, tries a file of its own once. And a small file that is as it
// was at its last lock guards something other than itself. A lock file may be truncated each time, but so is
// a file whose lock HDF5 tries.
void note_lock_on(int descriptor, off_t length, bool waits) {
  using enum sysv::Sighting::Reach;
  const bool is_token = length == 0 || length == 1;
  struct statx file{};
  constexpr unsigned kWanted = kMountAndTimes | STATX_TYPE | STATX_SIZE;
  if ((!waits && !is_token) ||
      marked(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kWanted, &file) != 0 ||
      !S_ISREG(file.stx_mode))
    return;
  const uint64_t state = sysv::digest(file.stx_size, waits ? 0 : file.stx_ctime.tv_nsec);
  LockedFile* known = find_or_add(sysv::digest(device_of(file), file.stx_ino, file.stx_btime.tv_nsec), state);
  if (!waits && known == nullptr && !locked_files.is_full()) return;
  const sysv::Sighting::Reach reach = place_of({descriptor, "", AT_EMPTY_PATH}, file).reach;
  if (reach != Local && reach != Private) return;
  note_file_lock();
  if (known != nullptr && known->state.exchange(state) == state && is_token &&
      file.stx_size <= kLargestLockFile && has_had_segment() && is_due_for_check(++known->repeats))
    check_for_split(local_place(descriptor, ""), Evidence::IsLock);
}

int noted(const programs::SystemCall& call, int result) {
  if (result == 0 && takes_file_lock(call)) review_file_lock(call);
  return result;
}

}  // namespace

void review_file_lock(const programs::SystemCall& call) {
  struct flock lock{.l_type = F_WRLCK};
  if (call.number == SYS_fcntl && !OwnMemory().read(call.arguments[2], &lock, sizeof(lock))) return;
  if (may_be_mutex(call, lock))
    note_lock_on(static_cast<int>(call.arguments[0]), lock.l_len, awaits_file_lock(call));
}

KS_REPLACE_FOR_LIBC(int, flock, "2.2.5", int descriptor, int operation) {
  return noted({SYS_flock, {descriptor, operation}}, next_flock.get()(descriptor, operation));
}

KS_TWINS(int, lockf, lockf64, int descriptor, int command, off_t length) {
  const int result = next_lockf.get()(descriptor, command, length);
  if (result == 0 && (command == F_LOCK || command == F_TLOCK))
    note_lock_on(descriptor, length, command == F_LOCK);
  return result;
}

// The last is in a register, so it is harmless to read when it was not passed.
KS_TWINS(int, fcntl, fcntl64, int descriptor, int command, long argument) {
  return noted({SYS_fcntl, {descriptor, command, argument}},
               static_cast<int>(forwarding(SYS_fcntl, next_fcntl.get(), descriptor, command, argument)));
}

}  // namespace keyspan::shim
