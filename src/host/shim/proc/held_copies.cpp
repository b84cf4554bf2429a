#include "shim/proc/held_copies.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "abi/entry_protocol.h"
#include "abi/state_file.h"
#include "shim/process/process.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/numbered_path.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

constinit std::atomic<bool> expected = false;
constinit std::atomic<pid_t> last_to_look = 0;  // a pid, since a child of fork has only inherited

using Target = char[sizeof(Mirrored::path)];

bool leads_to_copy(int descriptor, Target& target) {
  const NumberedPath link("/proc/thread-self/fd/", descriptor);
  return !failed(marked(SYS_readlink, link.text, target, sizeof(target) - 1)) && warden::is_in_mirror(target);
}

// Without `entry`, of the descriptor's own file.
[[gnu::noinline]] std::optional<Mirrored> renew(int descriptor, const char* entry) {
  Target target = {};
  if (!leads_to_copy(descriptor, target)) return std::nullopt;
  std::ranges::replace(target, ' ', '\0');  // the kernel adds " (deleted)"
  const char* rest = target + sizeof(warden::kMirrorPath) - 1;
  const pid_t pid = pid_named(take_name(rest));
  if (pid == 0 || (entry != nullptr && *rest != '\0')) return std::nullopt;

  Mirrored newest = mirror(pid, entry != nullptr ? entry : rest);
  struct stat held{};
  struct stat folder{};
  const NumberedPath folder_path(warden::kMirrorPath, pid);
  const bool pid_is_reused = newest.error == 0 && marked(SYS_fstat, descriptor, &held) == 0 &&
                             marked(SYS_stat, folder_path.text, &folder) == 0 &&
                             held.st_atim.tv_sec != folder.st_atim.tv_sec;
  if (newest.error == ENOENT || pid_is_reused) newest.error = ESRCH;
  return newest;
}

// The first call for an open file gives true, in whichever process. The mark has no other effect.
bool begin_reading(int descriptor) {
  return raw(SYS_fcntl, descriptor, F_GETSIG) == 0 && raw(SYS_fcntl, descriptor, F_SETSIG, SIGURG) == 0;
}

// Puts the file under the descriptor's number, so that the rest is read from the same copy.
long reopen(int descriptor, const char* path) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return file;
  const long result =
      marked(SYS_dup3, file, descriptor, raw(SYS_fcntl, descriptor, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0);
  begin_reading(static_cast<int>(file));
  raw(SYS_close, file);
  return result;
}

// A new copy has an offset of its own. So a file that was inherited is first read as it was opened, as by a
// shell's commands in turn. Empty if the descriptor stays as it is; else not negative, or -errno.
std::optional<long> renew_file(int descriptor) {
  const std::optional<Mirrored> newest = renew(descriptor, nullptr);
  if (!newest) return std::nullopt;
  if (newest->error != 0) return -newest->error;
  if (begin_reading(descriptor) && last_to_look != raw(SYS_getpid)) return std::nullopt;
  return reopen(descriptor, newest->path);
}

}  // namespace

void expect_held_copies() { expected.store(true, std::memory_order_relaxed); }

[[gnu::noinline]] bool is_held_copy(int descriptor) {
  Target target = {};
  return expected.load(std::memory_order_relaxed) && leads_to_copy(descriptor, target);
}

// A folder and `cmdline` end at 0, and the other entries have no end.
[[gnu::noinline]] std::optional<long> seek_end_of_copy(int descriptor, long offset) {
  Target target = {};
  if (!expected.load(std::memory_order_relaxed) || !leads_to_copy(descriptor, target)) return std::nullopt;
  const char* entry = target + sizeof(warden::kMirrorPath) - 1;
  take_name(entry);
  const bool has_end = *entry == '\0' || std::string_view(entry).starts_with("cmdline");
  return has_end ? raw(SYS_lseek, descriptor, offset, SEEK_SET) : -EINVAL;
}

void note_own_look() { last_to_look = static_cast<pid_t>(raw(SYS_getpid)); }

[[gnu::noinline]] std::optional<uint64_t> inode_of_copy(int descriptor, const char* path) {
  if (!expected.load(std::memory_order_relaxed)) return std::nullopt;
  Target target = {};
  if (*path == '\0' ? !leads_to_copy(descriptor, target) : !warden::is_in_mirror(path)) return std::nullopt;
  const std::string_view name = path;
  if (warden::is_mirrored_link({name.begin() + (name.rfind('/') + 1), name.end()}))
    return std::nullopt;  // no copy
  uint64_t hash = 0;
  for (const char* at = *path == '\0' ? target : path; *at != '\0' && *at != ' '; ++at)
    hash = hash * 131 + *at;
  return hash;
}

void look_for_held_copies() {
  const DescriptorsBorrowed borrowed;
  const long folder = marked(SYS_open, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (failed(folder)) return expect_held_copies();
  alignas(dirent64) char entries[1024];
  for (long size = 0; (size = raw(SYS_getdents64, folder, entries, sizeof(entries))) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + offset);
      offset += entry->d_reclen;
      Target target = {};
      if (entry->d_type == DT_LNK && leads_to_copy(pid_named(entry->d_name), target)) expect_held_copies();
    }
  }
  raw(SYS_close, folder);
}

long renew_before_read(int descriptor, std::optional<long> offset) {
  if (!expected.load(std::memory_order_relaxed) || offset.value_or(0) != 0) return 0;
  const long position = raw(SYS_lseek, descriptor, 0, SEEK_CUR);
  if (failed(position) || (!offset && position != 0)) return 0;
  const std::optional<long> result = renew_file(descriptor);
  if (result) raw(SYS_lseek, descriptor, position, SEEK_SET);
  return std::min(result.value_or(0), 0L);
}

std::optional<Mirrored> renew_in_folder(int folder, const char* entry) {
  return folder != AT_FDCWD && warden::is_mirrored(entry) ? renew(folder, entry) : std::nullopt;
}

long renew_read(int descriptor, std::span<char> buffer, long count, Reading reading) {
  // The text gives away a descriptor that came over a socket.
  if (!expected.load(std::memory_order_relaxed) &&
      !programs::begins_like_state_file({buffer.data(), static_cast<size_t>(count)}))
    return count;
  const long position = raw(SYS_lseek, descriptor, 0, SEEK_CUR);
  if (failed(position) || (reading == Reading::AtPosition && position != count)) return count;
  const std::optional<long> renewed = renew_file(descriptor);
  if (!renewed) return count;
  const long result =
      failed(*renewed) ? *renewed : raw(SYS_pread64, descriptor, buffer.data(), buffer.size(), 0);
  raw(SYS_lseek, descriptor, reading == Reading::AtStart ? position : std::max(result, 0L), SEEK_SET);
  return result;
}

}  // namespace keyspan::shim
