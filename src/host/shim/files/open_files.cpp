#include "shim/files/open_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include <charconv>
#include <climits>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "os/standard_error.h"
#include "shim/files/devices.h"
#include "shim/ipc/call_file.h"
#include "shim/runtime/agent.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/latest.h"
#include "shim/runtime/node_state.h"
#include "sysv/files/memo_names.h"

namespace keyspan::shim {
namespace {

using Found = void (*)(const OpenFile&);

constexpr unsigned kGlance = kMountAndTimes | STATX_TYPE | STATX_SIZE;

// Lustre, GPFS and CephFS keep their clients' caches true by themselves.
constexpr long kBeeGfs = 0x19830326;
constexpr long kLooseTypes[] = {NFS_SUPER_MAGIC,  FUSE_SUPER_MAGIC, V9FS_MAGIC, CIFS_SUPER_MAGIC,
                                SMB2_SUPER_MAGIC, AFS_FS_MAGIC,     kBeeGfs};

KS_OF_NODE constinit Latest<std::atomic<uint64_t>, 32> loose_mounts{};
KS_OF_NODE constinit Latest<std::atomic<uint64_t>, 32> other_mounts{};

alignas(dirent64) constinit char buffer[2 * PATH_MAX] = {};

bool is_wanted() {
  static constinit std::atomic<bool> is_known = false;
  static constinit std::atomic<bool> wanted = false;
  if (is_known) return wanted;
  const char* given = getenv("KEYSPAN_FILES");
  const std::string_view choice = given != nullptr ? given : "";
  if (!choice.empty() && choice != "ordered" && choice != "cached")
    die("KEYSPAN_FILES must be ordered or cached");
  wanted = choice != "cached";
  is_known = true;
  return wanted;
}

// statfs may ask the file's server, so that is done once for each mount.
template <class Describe>
bool is_on_network(const struct statx& file, Describe describe) {
  if (!S_ISREG(file.stx_mode) || file.stx_dev_major != 0) return false;
  const uint64_t mount = sysv::digest(file.stx_mnt_id, file.stx_dev_minor);
  if (other_mounts.has(mount)) return false;
  if (loose_mounts.has(mount)) return true;
  if (!is_wanted()) return false;
  struct statfs system{};
  if (const long error = describe(system)) return error != -EBADF && error != -ENOSYS;
  // Keyspan's own FUSE file systems give no length for names.
  const bool is_loose = std::ranges::count(kLooseTypes, system.f_type) != 0 && system.f_namelen != 0;
  (is_loose ? loose_mounts : other_mounts).add(mount);
  return is_loose;
}

void try_descriptor(int descriptor, Found found) {
  struct statx file{};
  if (descriptor == kept_call_file() || !glance_at(descriptor, file) || !is_network_file(descriptor, file))
    return;
  found({.identity = identity_of(file),
         .descriptor = descriptor,
         .is_writable = (marked(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY});
}

// For a process that has no /proc, or no descriptor to spare.
void try_each_number(Found found) {
  constexpr rlim_t kMostTried = 1 << 16;
  rlimit limit{};
  marked(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limit);
  for (rlim_t number = 0; number < std::min(limit.rlim_cur, kMostTried); ++number)
    try_descriptor(static_cast<int>(number), found);
}

void find_descriptors(Found found) {
  const SparedDescriptor folder(
      [] { return marked(SYS_open, "/proc/thread-self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC); });
  if (failed(folder.get())) return try_each_number(found);
  for (long size = 0; (size = raw(SYS_getdents64, folder.get(), buffer, sizeof(buffer))) > 0;) {
    for (long at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer + at);
      const std::string_view name = entry->d_name;
      if (int number = 0; std::from_chars(name.begin(), name.end(), number).ec == std::errc{})
        try_descriptor(number, found);
      at += entry->d_reclen;
    }
  }
}

// A line of /proc/PID/maps, which a null follows. A file that has been removed is nobody else's.
void try_mapping(std::string_view line, Found found) {
  const char* access = std::ranges::find(line, ' ') + 1;  // such as "rw-s"
  const char* path = std::ranges::find(line, '/');
  struct statx file{};
  if (path == line.end() || access[3] != 's' || line.ends_with(" (deleted)") ||
      marked(SYS_statx, AT_FDCWD, path, AT_STATX_DONT_SYNC, kGlance, &file) != 0 ||
      !is_on_network(file, [&](struct statfs& system) { return raw(SYS_statfs, path, &system); }))
    return;
  found({.identity = identity_of(file), .path = path, .is_writable = access[1] == 'w'});
}

void find_mappings(Found found) {
  const SparedDescriptor maps(
      [] { return marked(SYS_open, "/proc/thread-self/maps", O_RDONLY | O_CLOEXEC); });
  if (failed(maps.get())) return;
  for (long kept = 0, size = 0;
       (size = marked(SYS_read, maps.get(), buffer + kept, sizeof(buffer) - kept)) > 0;) {
    char* start = buffer;
    char* const end = buffer + kept + size;
    for (char* stop = nullptr; (stop = std::ranges::find(start, end, '\n')) != end; start = stop + 1) {
      *stop = '\0';
      try_mapping({start, stop}, found);
    }
    kept = end - start;
    std::memmove(buffer, start, kept);
  }
}

}  // namespace

uint64_t identity_of(const struct statx& file) { return sysv::digest(device_of(file), file.stx_ino); }

bool glance_at(int descriptor, struct statx& file) {
  return marked(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kGlance, &file) == 0;
}

bool is_network_file(int descriptor, const struct statx& file) {
  if (!is_on_network(file, [&](struct statfs& system) { return raw(SYS_fstatfs, descriptor, &system); }))
    return false;
  const long flags = marked(SYS_fcntl, descriptor, F_GETFL);
  return !failed(flags) && (flags & O_PATH) == 0 &&
         ((flags & O_ACCMODE) != O_WRONLY || !os::is_standard_error(descriptor, raw<int, int, long>));
}

void find_network_files(Found found) {
  find_descriptors(found);
  find_mappings(found);
}

}  // namespace keyspan::shim
