#include "shim/locks/claimed_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "abi/path_hash.h"
#include "shim/ipc/seat.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/semaphore_segment.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/own_area.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constexpr mode_t kMark = S_ISVTX;  // which Linux ignores on a file

bool is_marked(const char* path) {
  struct stat file{};
  return marked(SYS_lstat, path, &file) == 0 && S_ISREG(file.st_mode) && (file.st_mode & kMark) != 0 &&
         file.st_size == sizeof(sem_t);
}

bool is_missing(const char* path) {
  struct stat file{};
  return marked(SYS_lstat, path, &file) == -ENOENT;
}

bool is_musls_draft(uintptr_t path) {
  constexpr std::string_view kDraft = "/dev/shm/tmp-";
  std::array<char, kDraft.size()> start{};
  return OwnMemory().read(path, start.data(), start.size()) && std::ranges::equal(start, kDraft);
}

// A process that uses a file locks the byte that stands for its key space. Each name has its own range, since
// libc's draft is the same file. A mapping keeps the lock until the process ends, with no descriptor.
constinit Latest<std::atomic<long>, 64> lock_keepers{};
constexpr long kLocksPerName = 1L << 32;

enum class Use : uint8_t { Open, Unlink };

bool is_locked(long file, long start, long end) {
  struct flock lock{.l_type = F_WRLCK, .l_start = start, .l_len = end - start};
  return marked(SYS_fcntl, file, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void keep_lock(long file) {
  const long keeper = map_own(kPageSize, PROT_NONE, MAP_SHARED, file);
  if (const long oldest = failed(keeper) ? 0 : lock_keepers.next().exchange(keeper))
    raw(SYS_munmap, oldest, kPageSize);
}

std::optional<long> refusal_across_spaces(const char* path, std::string_view name, Use use) {
  struct stat space{};  // see warden::SpaceTags
  if (marked(SYS_stat, "/proc/thread-self/ns/time", &space) != 0) return std::nullopt;
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (failed(file)) return std::nullopt;
  const long first = kLocksPerName * static_cast<long>(devices::PathHash().add(name).whole() >> 34);
  const struct flock own{.l_type = F_RDLCK,
                         .l_start = first + 1 + static_cast<long>(space.st_ino % (kLocksPerName / 2)),
                         .l_len = 1};
  if (use == Use::Open) marked(SYS_fcntl, file, F_OFD_SETLK, &own);
  const bool is_taken =
      is_locked(file, first, own.l_start) || is_locked(file, own.l_start + 1, first + kLocksPerName);
  if (use == Use::Open && !is_taken) keep_lock(file);
  raw(SYS_close, file);
  if (!is_taken) return std::nullopt;
  warn(
      "refused: this named semaphore is in use in another key space on this node. A set-user-ID or musl "
      "program made it, so it is a file that both would share. Use another name, or to share it, set "
      "KEYSPAN_LOCKS=local.");
  return -ELOOP;
}

}  // namespace

bool names_may_span_nodes() { return declared_lock_scope() != LockScope::Local && !is_beyond_cluster(); }

std::optional<long> refusal_to_link(uintptr_t draft, std::string_view name) {
  if (const long error = SemaphoreSegment(name).claim(SemaphoreSegment::File::New); error != 0) return error;
  if (struct stat file{}; marked(SYS_lstat, draft, &file) == 0) raw(SYS_chmod, draft, file.st_mode | kMark);
  return refusal_across_spaces(reinterpret_cast<const char*>(draft), name, Use::Open);
}

std::optional<long> refusal_to_open(const char* path, std::string_view name) {
  const bool is_kept = is_marked(path);
  if ((!is_kept && !is_missing(path)) || !names_may_span_nodes()) return std::nullopt;
  const SemaphoreSegment segment(name);
  const long error = is_kept ? segment.claim(SemaphoreSegment::File::Kept) : segment.check_absence();
  if (error != 0) return error;
  return is_kept ? refusal_across_spaces(path, name, Use::Open) : std::nullopt;
}

std::optional<long> refusal_to_unlink(const char* path, std::string_view name) {
  const std::optional<long> refusal = refusal_across_spaces(path, name, Use::Unlink);
  if (!refusal) SemaphoreSegment(name).drop_claim();
  return refusal;
}

// musl's files have no prefix, so only their making tells them from shm_open's. They are not glibc's
// semaphores of the same names, so each is claimed by its whole path.
std::optional<long> musl_file_call(const programs::SystemCall& call, const char* path) {
  if (call.number == SYS_link) {
    const bool creates = is_musls_draft(call.arguments[0]) && is_missing(path) && names_may_span_nodes();
    return creates ? refusal_to_link(call.arguments[0], path) : std::nullopt;
  }
  if (call.number != SYS_unlink) return refusal_to_open(path, path);
  if (is_missing(path) && names_may_span_nodes()) return SemaphoreSegment(path).remove();
  return is_marked(path) && names_may_span_nodes() ? refusal_to_unlink(path, path) : std::nullopt;
}

}  // namespace keyspan::shim
