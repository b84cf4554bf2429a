#include "shim/locks/local_locks.h"

#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <span>
#include <string_view>

#include "shim/ipc/calls.h"
#include "shim/locks/split_locks.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/next.h"
#include "sysv/segment_maker.h"

namespace keyspan::shim {
namespace {

KS_NEXT(sem_init, int(sem_t*, int, unsigned))
KS_NEXT(pthread_barrier_init, int(pthread_barrier_t*, const pthread_barrierattr_t*, unsigned))
KS_NEXT(pthread_rwlock_init, int(pthread_rwlock_t*, const pthread_rwlockattr_t*))
KS_NEXT(pthread_spin_init, int(pthread_spinlock_t*, int))

struct Range {
  std::atomic<uintptr_t> start;
  std::atomic<uintptr_t> end;
  std::atomic<bool> in_shm;
};

constinit Latest<Range, 256> mapped_files{};  // that have a name
constinit Latest<std::atomic<int>, 1024> segments{};

constinit std::atomic<bool> has_local_semaphore = false;
constinit std::atomic<bool> has_local_lock = false;
constinit std::atomic<bool> has_local_memory = false;  // which may hold a lock that was not seen
constinit std::atomic<bool> has_file_lock = false;
constinit std::atomic<bool> has_foreign_segment = false;  // among those that were reviewed

// Empty if the segment has gone.
std::optional<bool> is_made_elsewhere(int id) {
  const long answer = perform({SYS_shmctl, {id, sysv::kIsMadeElsewhere}});
  return failed(answer) ? std::nullopt : std::optional(answer != 0);
}

bool has_key(int id) { return status_of(id).value_or(shmid_ds{}).shm_perm.__key != IPC_PRIVATE; }

void review(int id) {
  static constinit std::atomic<bool> warned = false;
  const bool has_lock = has_local_semaphore || has_local_lock;
  const bool may_have_lock = has_local_memory || has_file_lock;
  if ((!has_lock && (!may_have_lock || has_foreign_segment)) || declared_lock_scope() == LockScope::Local)
    return;
  const std::optional<bool> is_foreign = is_made_elsewhere(id);
  if (!is_foreign) return;
  if (!*is_foreign) {
    // Other nodes may use the cluster's semaphore of that name, and see nothing amiss.
    if (has_local_semaphore && has_key(id) && !warned.exchange(true))
      warn(
          "this program's named semaphore is this machine's own, and cannot keep other nodes out of its "
          "segment. ",
          kLockRemedy);
  } else if (has_lock) {
    die("refused: this program has a segment from another node, and a semaphore or lock in /dev/shm or a "
        "mapped file, which each machine has for itself. ",
        kLockRemedy);
  } else if (!has_foreign_segment.exchange(true)) {
    warn(has_file_lock ? "this program has a segment from another node, and locks a local file, which each "
                         "machine has for itself. That lock cannot guard the segment. "
                       : "this program has a segment from another node, and memory from shm_open or a mapped "
                         "file, which each "
                         "machine has for itself. A lock in that memory cannot guard the segment. ",
         kLockRemedy);
  }
}

void note(std::atomic<bool>& fact) {
  if (fact.exchange(true)) return;
  for (const int id : segments.values()) review(id);
}

// One that was detached counts until it is removed: many programs attach only while they hold the lock.
bool knows_foreign_segment() {
  return std::ranges::any_of(segments.values(), [](int id) { return is_made_elsewhere(id).value_or(false); });
}

bool refuse(const char* why) {
  static constinit std::atomic<bool> warned = false;
  if (!warned.exchange(true)) warn(why, kLockRemedy);
  return false;
}

}  // namespace

LockScope declared_lock_scope() {
  const char* given = getenv("KEYSPAN_LOCKS");
  const std::string_view scope = given != nullptr ? given : "";
  if (scope == "local") return LockScope::Local;
  if (scope == "cluster") return LockScope::Cluster;
  if (!scope.empty()) die("KEYSPAN_LOCKS must be local or cluster");
  return LockScope::Unsaid;
}

void note_segment(int id) {
  segments.add(id);
  review(id);
  note_shared_object(SYS_shmget, id);
}

void note_local_semaphore() { note(has_local_semaphore); }

bool allows_lock_at(const volatile void* address) {
  const auto at = reinterpret_cast<uintptr_t>(address);
  const std::span<Range> files = mapped_files.values();
  const auto file =
      std::ranges::find_if(files, [&](const Range& range) { return range.start <= at && at < range.end; });
  if (file == files.end()) return true;
  if (!file->in_shm && !has_local_lock && declared_lock_scope() != LockScope::Local &&
      knows_foreign_segment())
    return refuse(
        "a lock in a mapped file is refused: each machine would have its own, and this program has a segment "
        "from another node. ");
  note(has_local_lock);
  return true;
}

void note_file_lock() { note(has_file_lock); }

void note_shared_file(int file, uintptr_t start, size_t length) {
  struct stat status{};
  struct stat shm{};
  if (marked(SYS_fstat, file, &status) != 0 || status.st_nlink == 0 || !S_ISREG(status.st_mode)) return;
  const bool in_shm = marked(SYS_stat, "/dev/shm", &shm) == 0 && status.st_dev == shm.st_dev;
  Range& range = mapped_files.next();
  range.end = 0;
  range.in_shm = in_shm;
  range.start = start;
  range.end = start + length;
  // The flag tells shm_open from an MPI library's own files.
  const bool from_shm_open = in_shm && (raw(SYS_fcntl, file, F_GETFL) & O_NOFOLLOW) != 0;
  // Without the loader, neither sem_open nor the making of a lock passes the shim.
  const bool hides_locks = _r_debug.r_brk == 0;
  if (hides_locks && in_shm && length == sizeof(sem_t)) {
    note_local_semaphore();
    // libc makes it under another name, so only its folder can be compared.
    return watch_for_split(local_place(AT_FDCWD, "/dev/shm"), Evidence::MayBeLock, Tie::AnyObject);
  }
  if (hides_locks && from_shm_open) return note(has_local_lock);
  if (hides_locks || from_shm_open) note(has_local_memory);
}

void forget_shared_files(uintptr_t start, size_t length) {
  for (Range& range : mapped_files.values()) {
    if (range.start - start < length) range.end = 0;
    if (range.start < start && start < range.end) range.end = start;
  }
}

KS_EXPORT int sem_init(sem_t* semaphore, int shared, unsigned value) noexcept {
  if (!allows_lock_at(semaphore)) return to_libc(-ENOTSUP);
  return next_sem_init.get()(semaphore, shared, value);
}

KS_EXPORT int pthread_barrier_init(pthread_barrier_t* barrier, const pthread_barrierattr_t* attributes,
                                   unsigned count) noexcept {
  if (!allows_lock_at(barrier)) return ENOTSUP;
  return next_pthread_barrier_init.get()(barrier, attributes, count);
}

KS_EXPORT int pthread_rwlock_init(pthread_rwlock_t* lock, const pthread_rwlockattr_t* attributes) noexcept {
  if (!allows_lock_at(lock)) return ENOTSUP;
  return next_pthread_rwlock_init.get()(lock, attributes);
}

KS_EXPORT int pthread_spin_init(pthread_spinlock_t* lock, int shared) noexcept {
  if (!allows_lock_at(lock)) return ENOTSUP;
  return next_pthread_spin_init.get()(lock, shared);
}

}  // namespace keyspan::shim
