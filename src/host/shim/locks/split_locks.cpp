#include "shim/locks/split_locks.h"

#include <mqueue.h>

#include "shim/files/sightings.h"
#include "shim/locks/local_locks.h"
#include "shim/process/process.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/next.h"
#include "shim/runtime/spare_stack.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

using sysv::Memo;

KS_NEXT(mq_open, mqd_t(const char*, int, ...))

constexpr int kMostMoves = 8;

struct Watched {
  std::atomic<uint64_t> path;  // 0 while it is written
  std::atomic<uint64_t> device;
  std::atomic<Evidence> evidence;
  std::atomic<Tie> tie;
};

// Each pair costs a round trip. A program may get thousands of sets, so only its first few count.
constinit Latest<Watched, 16> watched{};
constinit Latest<std::atomic<uint64_t>, 8> segments{};
constinit Latest<std::atomic<uint64_t>, 8> other_objects{};
constinit std::atomic<bool> has_warned = false;

enum class Split : uint8_t { None, Past, Present };

// The memo names the first machine and its latest user there, and becomes fixed when a second machine asks.
// So both find out. If that user has ended, the job may only have moved, and the others go on to a new memo.
Split find_split(uint64_t object, LocalPlace place) {
  constexpr int kPidBits = 22;
  const uint64_t machine = sysv::digest(place.device) >> 32;
  Split found = Split::None;
  for (int moves = 0; moves < kMostMoves; ++moves) {
    const long answer = ask_cluster({.name = sysv::digest(sysv::Topic::MappedPath, object, place.path, moves),
                                     .value = machine << kPidBits | raw(SYS_getpid),
                                     .author = sysv::digest(place.device),
                                     .expendable = 1});
    if (answer < 0 || (answer & Memo::kFixed) == 0) break;
    const uint64_t first = answer & Memo::kValueMask;
    const auto user = static_cast<pid_t>(first % (1 << kPidBits));
    if (first >> kPidBits == machine || lives_elsewhere(user)) return Split::Present;
    if (is_elsewhere(user) && has_node(user)) found = Split::Past;
  }
  return found;
}

void compare(uint64_t object, LocalPlace place, Evidence evidence) {
  if (place.path == 0 || (evidence == Evidence::MayBeLock && has_warned)) return;
  const Split split = find_split(object, place);
  if (split == Split::Present && evidence == Evidence::IsLock)
    die("refused: this program shares System V objects with another machine, and each has its own lock file, "
        "semaphore or POSIX queue under one name, which one machine would have had once. ",
        kLockRemedy);
  if (split != Split::None && !has_warned.exchange(true))
    warn(
        "this program shares System V objects with another machine, and each has its own file or semaphore "
        "in "
        "one place. If that is a lock, it cannot guard the segment or anything else that they share. ",
        kLockRemedy);
}

}  // namespace

// A handler may be removing a lock file, on a small stack.
LocalPlace local_place(int folder, const char* path) {
  if (declared_lock_scope() == LockScope::Local || may_have_own_filter()) return {};
  LocalPlace place;
  const SignalsBlocked blocked;
  run_on_spare_stack([&] {
    sysv::Sighting file;
    if ((*path == '\0' ? sight(folder, "", file) : sight_by_name(folder, path, file)) == 0 &&
        file.reach == sysv::Sighting::Reach::Local && file.leaf != 0)
      place = {file.path, file.device};
  });
  return place;
}

void check_for_split(LocalPlace place, Evidence evidence) {
  for (const uint64_t segment : segments.values()) compare(segment, place, evidence);
}

void watch_for_split(LocalPlace place, Evidence evidence, Tie tie) {
  const auto is_same = [&](const Watched& known) { return known.path == place.path; };
  if (place.path == 0 || std::ranges::any_of(watched.values(), is_same)) return;
  Watched& entry = watched.next();
  entry.path = 0;
  entry.device = place.device;
  entry.evidence = evidence;
  entry.tie = tie;
  entry.path = place.path;
  check_for_split(place, evidence);
  if (tie != Tie::AnyObject) return;
  for (const uint64_t object : other_objects.values()) compare(object, place, evidence);
}

bool imports_system_v(const LoadedObject& code) {
  // No pointers, which the resident shim cannot have in its data.
  static constexpr char kCalls[][11] = {"shmat",  "semget", "semop", "semtimedop",
                                        "msgget", "msgsnd", "msgrcv"};
  return std::ranges::any_of(kCalls, [&](const char* call) { return code.imports(call); });
}

bool may_guard_objects(const void* caller) {
  if (caller == nullptr) return true;
  const LoadedObject code = LoadedObject::around(caller);
  return code.imports("__libc_start_main") || imports_system_v(code) || is_fortran_runtime(caller);
}

bool is_fortran_runtime(const void* code) {
  if (code == nullptr) return false;
  const LoadedObject library = LoadedObject::around(code);
  return library.default_version_of("_gfortran_st_open") != nullptr ||
         library.default_version_of("for_open") != nullptr;
}

void note_shared_object(long get_call, int id) {
  const bool is_segment = get_call == SYS_shmget;
  const uint64_t object = sysv::digest(get_call, id);
  if (is_segment ? !segments.add(object) : other_objects.is_full() || !other_objects.add(object)) return;
  for (const Watched& entry : watched.values()) {
    const LocalPlace place{entry.path, entry.device};
    const Evidence evidence = entry.evidence;
    if ((is_segment || entry.tie == Tie::AnyObject) && place.path == entry.path)
      compare(object, place, evidence);
  }
}

bool has_had_segment() { return !segments.values().empty(); }

// Taking a hand-made lock is a plain store. A large file may be a cache, which each machine can have for
// itself.
void note_mapped_path(int file, const void* caller) {
  struct stat status{};
  if (marked(SYS_fstat, file, &status) != 0 || status.st_nlink == 0 || !S_ISREG(status.st_mode) ||
      !may_guard_objects(caller))
    return;
  const bool is_small = status.st_size > 0 && status.st_size <= static_cast<off_t>(kPageSize);
  watch_for_split(local_place(file, ""), is_small ? Evidence::IsLock : Evidence::MayBeLock, Tie::Segment);
}

void note_posix_queue(long queue, const void* caller) {
  if (queue >= 0 && may_guard_objects(caller))
    watch_for_split(local_place(static_cast<int>(queue), ""), Evidence::IsLock, Tie::AnyObject);
}

// The last two are in registers, so they are harmless to read when they were not passed.
KS_REPLACE(mqd_t, mq_open, const char* name, int flags, mode_t mode, mq_attr* attributes) {
  const mqd_t queue = next_mq_open.get()(name, flags, mode, attributes);
  note_posix_queue(queue, __builtin_return_address(0));
  return queue;
}

}  // namespace keyspan::shim
