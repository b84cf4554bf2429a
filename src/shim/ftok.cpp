#include "shim/ftok.h"

#include <fcntl.h>
#include <sys/ipc.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "shim/agent.h"
#include "shim/exchange.h"
#include "shim/kernel.h"
#include "shim/mounts.h"
#include "sysv/sighting.h"

namespace keyspan::shim {
namespace {

using sysv::Sighting;

// Hashes a path that comes in parts, whatever slashes they have to spare. The root is 0.
class PathHash {
 public:
  PathHash& add(std::string_view part) {
    bool starts_name = true;
    for (const char letter : part) {
      if (letter != '/' && starts_name) leaf_ = mix(0, '/'), whole_ = mix(whole_, '/');
      if (letter != '/') leaf_ = mix(leaf_, letter), whole_ = mix(whole_, letter);
      starts_name = letter == '/';
    }
    return *this;
  }
  uint64_t whole() const { return whole_; }
  uint64_t leaf() const { return leaf_; }

 private:
  static uint64_t mix(uint64_t hash, uint8_t letter) {
    hash = (hash + letter + 1) * 0x9e3779b97f4a7c15;
    return hash ^ hash >> 29;
  }

  uint64_t whole_ = 0;
  uint64_t leaf_ = 0;
};

uint64_t name_of(std::string_view kind, std::string_view text) {
  return PathHash().add(kind).add(text).whole();
}

// Many files have the same whole second.
uint64_t instant(const statx_timestamp& time) {
  return time.tv_nsec == 0 ? 0 : time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

bool is_local(std::string_view type) {
  static constexpr char kTypes[][9] = {"ext2",  "ext3",    "ext4",     "xfs",   "btrfs",
                                       "zfs",   "f2fs",    "vfat",     "tmpfs", "devtmpfs",
                                       "ramfs", "overlay", "squashfs", "erofs", "proc"};
  return std::ranges::any_of(kTypes, [&](const char* local) { return type == local; });
}

void describe_mount(const Mount& mount, std::string_view path, Sighting& sighting) {
  if (is_local(mount.type)) {
    sighting.reach = Sighting::Reach::Local;
    return;
  }
  sighting.mount_point = name_of("mounted at", mount.point);
  std::string_view folder = mount.source;  // on the server, if it is SERVER:/FOLDER
  const size_t colon = folder.rfind(':');
  const bool has_folder = colon != folder.npos;
  if (has_folder || !mount.type.starts_with("fuse")) {
    sighting.reach = Sighting::Reach::Named;
    sighting.source = name_of(mount.type, mount.source);
  }
  folder.remove_prefix(has_folder ? colon + 1 : folder.size());
  path.remove_prefix(std::min(mount.point.size(), path.size()));
  const PathHash there = PathHash().add(folder).add(mount.root).add(path);
  sighting.leaf = there.leaf();
  if (has_folder) sighting.path_on_server = there.whole();
}

// The path without links. Without /proc, as after chroot, the one that was given.
std::string_view real_path(int descriptor, const char* given, char (&buffer)[PATH_MAX]) {
  char digits[12] = {};
  char* first = std::end(digits) - 1;
  for (; descriptor != 0 || *first == '\0'; descriptor /= 10)
    *--first = static_cast<char>('0' + descriptor % 10);
  char link[48];
  stpcpy(stpcpy(link, "/proc/thread-self/fd/"), first);
  const long size = raw(SYS_readlink, link, buffer, sizeof(buffer));
  return failed(size) ? std::string_view(given) : std::string_view(buffer, size);
}

long sight(const char* path, Sighting& sighting) {
  const long descriptor = raw(SYS_open, path, O_PATH | O_CLOEXEC);
  if (failed(descriptor)) return descriptor;
  // A network file system's client must not answer from its cache: another may have seen a later change.
  struct statx file{};
  const long error = raw(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                         STATX_INO | STATX_CTIME | STATX_BTIME | STATX_MNT_ID, &file);
  char buffer[PATH_MAX];
  const std::string_view real = real_path(descriptor, path, buffer);
  raw(SYS_close, descriptor);
  if (error != 0) return error;

  sighting = {.inode = file.stx_ino,
              .device = uint64_t{file.stx_dev_major} << 32 | file.stx_dev_minor,
              .reach = Sighting::Reach::Unnamed,
              .born = (file.stx_mask & STATX_BTIME) != 0 ? instant(file.stx_btime) : 0,
              .changed = instant(file.stx_ctime),
              .leaf = PathHash().add(real).leaf(),
              .path = std::max<uint64_t>(PathHash().add(real).whole(), 1)};
  MountTable table;
  if (const std::optional<Mount> mount = table.find(file.stx_mnt_id)) describe_mount(*mount, real, sighting);
  return 0;
}

long ask_cluster(const Sighting& sighting) {
  SignalHold signals;
  Seat* seat = take_seat(Need::Essential);
  if (seat == nullptr) return -ENOMEM;
  seat->slot->frame = {.op = programs::Op::Ftok, .length = sizeof(sighting)};
  std::memcpy(seat->slot->data(), &sighting, sizeof(sighting));
  Exchange(*seat, signals).run();
  return seat->slot->frame.result;
}

}  // namespace

long stat_for_ftok(const char* path, struct stat& file) {
  Sighting sighting;
  if (const long error = marked(SYS_stat, path, &file)) return error;
  if (const long error = sight(path, sighting)) return error;
  const long device = ask_cluster(sighting);
  if (device == -ENOTUNIQ) {
    warn(
        "ftok cannot tell whether this is the file with the same name and inode number that another node has "
        "used. Mount a shared file system at one path on all machines, or use another file: ",
        path);
  }
  file.st_ino = sighting.inode;
  file.st_dev = device;
  return std::min(device, 0L);
}

KS_EXPORT key_t ftok(const char* path, int project) noexcept {
  struct stat file{};
  if (const long error = stat_for_ftok(path, file)) return to_libc(error);
  return static_cast<key_t>((file.st_ino & 0xffff) | file.st_dev << 16 | (project & 0xffU) << 24);
}

}  // namespace keyspan::shim
