#include "shim/locks/mapped_paths.h"

#include "shim/files/sightings.h"
#include "shim/loader/loaded_object.h"
#include "shim/locks/local_locks.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"

namespace keyspan::shim {
namespace {

using sysv::Memo;

struct MappedPath {
  std::atomic<uint64_t> path;  // 0 while it is written
  std::atomic<uint64_t> device;
};

// Each pair costs a round trip.
constinit Latest<MappedPath, 16> paths{};
constinit Latest<std::atomic<int>, 8> segments{};
constinit std::atomic<bool> has_warned = false;

void compare(int segment, const MappedPath& file) {
  const uint64_t path = file.path;
  const Memo memo{.name = sysv::digest(sysv::Topic::MappedPath, segment, path),
                  .value = sysv::digest(file.device.load()) & Memo::kValueMask,
                  .expendable = 1};
  if (has_warned || path == 0 || path != file.path) return;
  const long first = ask_cluster(memo);
  if (first < 0 || ((first ^ memo.value) & Memo::kValueMask) == 0 || has_warned.exchange(true)) return;
  warn(
      "this program shares a segment with another machine, and each has mapped a file of its own at one "
      "path. "
      "A lock in that file cannot guard the segment. ",
      kLockRemedy);
}

// Libraries such as PMIx map one path on every machine, for that machine alone. So only those that attach
// segments count, and the executable.
bool may_guard_segments(const void* caller) {
  const LoadedObject code = LoadedObject::around(caller);
  return code.imports("shmat") || code.imports("__libc_start_main");
}

}  // namespace

void note_mapped_path(int file, const void* caller) {
  struct stat status{};
  sysv::Sighting sighting;
  if (marked(SYS_fstat, file, &status) != 0 || status.st_nlink == 0 || !S_ISREG(status.st_mode) ||
      declared_lock_scope() == LockScope::Local || !may_guard_segments(caller) ||
      sight(file, "", sighting) != 0 || sighting.reach != sysv::Sighting::Reach::Local || sighting.leaf == 0)
    return;
  if (std::ranges::any_of(paths.values(),
                          [&](const MappedPath& known) { return known.path == sighting.path; }))
    return;
  MappedPath& entry = paths.next();
  entry.path = 0;
  entry.device = sighting.device;
  entry.path = sighting.path;
  for (const int segment : segments.values()) compare(segment, entry);
}

void compare_mapped_paths(int segment) {
  if (!segments.add(segment)) return;
  for (const MappedPath& file : paths.values()) compare(segment, file);
}

}  // namespace keyspan::shim
