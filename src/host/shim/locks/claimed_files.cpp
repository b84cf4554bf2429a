#include "shim/locks/claimed_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "shim/ipc/seat.h"
#include "shim/locks/local_locks.h"
#include "shim/locks/semaphore_segment.h"
#include "shim/runtime/own_memory.h"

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

}  // namespace

bool names_may_span_nodes() { return declared_lock_scope() != LockScope::Local && !is_beyond_cluster(); }

std::optional<long> refusal_to_link(uintptr_t draft, std::string_view name) {
  if (const long error = SemaphoreSegment(name).claim(SemaphoreSegment::File::New); error != 0) return error;
  if (struct stat file{}; marked(SYS_lstat, draft, &file) == 0) raw(SYS_chmod, draft, file.st_mode | kMark);
  return std::nullopt;
}

std::optional<long> refusal_to_open(const char* path, std::string_view name) {
  const bool is_kept = is_marked(path);
  if ((!is_kept && !is_missing(path)) || !names_may_span_nodes()) return std::nullopt;
  const SemaphoreSegment segment(name);
  const long error = is_kept ? segment.claim(SemaphoreSegment::File::Kept) : segment.check_absence();
  return error != 0 ? std::optional(error) : std::nullopt;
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
  if (is_marked(path) && names_may_span_nodes()) SemaphoreSegment(path).drop_claim();
  return std::nullopt;
}

}  // namespace keyspan::shim
