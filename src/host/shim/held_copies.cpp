#include "shim/held_copies.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "programs/state_file.h"
#include "shim/descriptors.h"
#include "shim/kernel.h"
#include "shim/numbered_path.h"
#include "shim/process.h"
#include "shim/signals_blocked.h"
#include "warden/entry_protocol.h"

namespace keyspan::shim {
namespace {

constinit std::atomic<bool> expected = false;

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

// Puts the file under the descriptor's number, so that the rest is read from the same copy.
long reopen(int descriptor, const char* path) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return file;
  const long result =
      marked(SYS_dup3, file, descriptor, raw(SYS_fcntl, descriptor, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0);
  raw(SYS_close, file);
  return result;
}

}  // namespace

void expect_held_copies() { expected.store(true, std::memory_order_relaxed); }

[[gnu::noinline]] bool is_held_copy(int descriptor) {
  Target target = {};
  return expected.load(std::memory_order_relaxed) && leads_to_copy(descriptor, target);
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
  const std::optional<Mirrored> newest = renew(descriptor, nullptr);
  if (!newest) return 0;
  const long result = newest->error != 0 ? -newest->error : reopen(descriptor, newest->path);
  raw(SYS_lseek, descriptor, position, SEEK_SET);
  return std::min(result, 0L);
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
  const std::optional<Mirrored> newest = renew(descriptor, nullptr);
  if (!newest) return count;
  long result = newest->error != 0 ? -newest->error : reopen(descriptor, newest->path);
  if (!failed(result)) result = raw(SYS_pread64, descriptor, buffer.data(), buffer.size(), 0);
  raw(SYS_lseek, descriptor, reading == Reading::AtStart ? position : std::max(result, 0L), SEEK_SET);
  return result;
}

}  // namespace keyspan::shim
