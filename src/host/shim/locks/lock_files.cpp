#include "shim/locks/lock_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "abi/path_hash.h"
#include "shim/locks/file_locks.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(mkdir, int(const char*, mode_t))
KS_NEXT(mkdirat, int(int, const char*, mode_t))
KS_NEXT(link, int(const char*, const char*))
KS_NEXT(rmdir, int(const char*))

struct Creation {
  std::atomic<uint64_t> text;  // of the path, as the program gives it
  std::atomic<uint32_t> tries;
  std::atomic<uint32_t> removals;
  std::atomic<bool> is_held;
  std::atomic<int> descriptor;
  std::atomic<const void*> caller;
};

constinit Latest<Creation, 32> creations{};

uint64_t hash_of(const char* path) { return devices::PathHash().add(path).whole(); }

Creation* find(uint64_t text) {
  const std::span<Creation> known = creations.values();
  const auto found = std::ranges::find_if(known, [&](const Creation& each) { return each.text == text; });
  return found != known.end() ? &*found : nullptr;
}

// Whether it can have served for nothing else: a folder that never had an entry, or a file with at most a
// pid.
bool is_bare(const struct statx& file) {
  if (!S_ISDIR(file.stx_mode)) return S_ISREG(file.stx_mode) && file.stx_size <= kLargestLockFile;
  return (file.stx_mask & STATX_BTIME) != 0 && file.stx_btime.tv_sec == file.stx_mtime.tv_sec &&
         file.stx_btime.tv_nsec == file.stx_mtime.tv_nsec;
}

// Programs remove a scratch file before they use it. Fortran removes any file before it closes it.
bool may_be_scratch(const Creation& creation, const struct statx& file) {
  struct stat open{};
  return marked(SYS_fstat, creation.descriptor.load(), &open) == 0 && open.st_ino == file.stx_ino &&
         (marked(SYS_fcntl, creation.descriptor.load(), F_GETFL) & O_ACCMODE) == O_RDWR &&
         !is_fortran_runtime(creation.caller);
}

int noted(const char* path, int result, const void* caller) {
  note_exclusive_creation(path, result == 0 ? 0 : errno, -1, caller);
  return result;
}

}  // namespace

void note_exclusive_creation(const char* path, int error, int descriptor, const void* caller) {
  if (error != 0 && error != EEXIST) return;
  const uint64_t text = hash_of(path);
  Creation* creation = find(text);
  if (creation == nullptr) {
    creation = &creations.next();
    creation->tries = creation->removals = 0;
    creation->is_held = false;
    creation->text = text;
  }
  ++creation->tries;
  if (error != 0) return;
  creation->descriptor = descriptor;
  creation->caller = caller;
  creation->is_held = true;
}

void note_exclusive_creation(const programs::SystemCall& call, long result) {
  const bool opens = call.number == SYS_open || call.number == SYS_openat;
  if (const uintptr_t path = exclusively_created(call))
    note_exclusive_creation(reinterpret_cast<const char*>(path),
                            failed(result) ? static_cast<int>(-result) : 0,
                            opens ? static_cast<int>(result) : -1, nullptr);
}

// One use may be a probe of the folder.
[[gnu::noinline]] LockRemoval::LockRemoval(int folder, const char* path) {
  if (creations.values().empty() || !has_had_segment() || may_have_own_filter() || is_bad_string(path))
    return;
  Creation* creation = find(hash_of(path));
  struct statx file{};
  if (creation == nullptr || !creation->is_held.exchange(false) || !is_due_for_check(++creation->removals) ||
      marked(SYS_statx, folder, path, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC,
             STATX_BASIC_STATS | STATX_BTIME, &file) != 0 ||
      !is_bare(file) || !may_guard_objects(creation->caller))
    return;
  place_ = local_place(folder, path);
  if (creation->tries > 1 && !may_be_scratch(*creation, file)) evidence_ = Evidence::IsLock;
}

long LockRemoval::finish(long result) const {
  if (result == 0 && may_be_lock()) check_for_split(place_, evidence_);
  return result;
}

std::optional<long> remove_lock_file(const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  const bool has_folder = call.number == SYS_unlinkat;
  const LockRemoval removal(has_folder ? static_cast<int>(a) : AT_FDCWD,
                            reinterpret_cast<const char*>(has_folder ? b : a));
  return removal.may_be_lock() ? std::optional(removal.finish(marked(call.number, a, b, c))) : std::nullopt;
}

KS_REPLACE_FOR_LIBC(int, mkdir, "2.2.5", const char* path, mode_t mode) {
  return noted(path, next_mkdir.get()(path, mode), __builtin_return_address(0));
}

KS_REPLACE(int, mkdirat, int folder, const char* path, mode_t mode) {
  return noted(path, next_mkdirat.get()(folder, path, mode), __builtin_return_address(0));
}

KS_REPLACE_FOR_LIBC(int, link, "2.2.5", const char* existing, const char* path) {
  return noted(path, next_link.get()(existing, path), __builtin_return_address(0));
}

KS_REPLACE_FOR_LIBC(int, rmdir, "2.2.5", const char* path) {
  const LockRemoval removal(AT_FDCWD, path);
  return removal.finish(next_rmdir.get()(path));
}

}  // namespace keyspan::shim
