#include "devices/mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>

#include "abi/entry_protocol.h"
#include "abi/path_hash.h"
#include "os/proc.h"
#include "sysv/files/device_numbers.h"

namespace keyspan::devices {
namespace {

using Reach = sysv::Sighting::Reach;
using Words = std::vector<std::string>;

// These pin a file system to one machine. Any other may be shared.
constexpr std::string_view kLocalTypes[] = {"ext2",
                                            "ext3",
                                            "ext4",
                                            "xfs",
                                            "btrfs",
                                            "bcachefs",
                                            "zfs",
                                            "f2fs",
                                            "jfs",
                                            "vfat",
                                            "exfat",
                                            "ntfs3",
                                            "iso9660",
                                            "udf",
                                            "squashfs",
                                            "erofs",
                                            "overlay",
                                            "tmpfs",
                                            "devtmpfs",
                                            "ramfs",
                                            "rootfs",
                                            "hugetlbfs",
                                            "mqueue",
                                            "devpts",
                                            "autofs",
                                            "proc",
                                            "sysfs",
                                            "cgroup",
                                            "cgroup2",
                                            "debugfs",
                                            "tracefs",
                                            "securityfs",
                                            "configfs",
                                            "bpf",
                                            "fuseblk",
                                            "fuse.keyspan",
                                            "fuse.fuse-overlayfs",
                                            "fuse.squashfuse",
                                            "fuse.squashfuse_ll",
                                            "fuse.fuse2fs"};

std::string read_file(const char* path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

// The kernel and exportfs write a space or a backslash as an octal escape.
std::vector<Words> split(std::string_view text) {
  std::vector<Words> lines;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    Words words = absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    for (std::string& word : words) {
      if (std::string plain; absl::CUnescape(word, &plain)) word = std::move(plain);
    }
    if (!words.empty()) lines.push_back(std::move(words));
  }
  return lines;
}

uint32_t parse_device(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, ':');
  uint32_t high = 0, low = 0;
  return absl::SimpleAtoi(parts.first, &high) && absl::SimpleAtoi(parts.second, &low) ? makedev(high, low)
                                                                                      : 0;
}

// A user chooses the texts of a FUSE mount, and must not be able to hit the name of another file system.
template <class... Parts>
uint64_t name_of(const Parts&... parts) {
  std::string text;
  ((text += std::filesystem::path(std::string(parts) + "/").lexically_normal().string() + '\0'), ...);
  uint64_t digest[SHA256_DIGEST_LENGTH / sizeof(uint64_t)];
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), reinterpret_cast<uint8_t*>(digest));
  return digest[0];
}

bool is_within(std::string_view path, std::string_view folder) {
  return folder == "/" || path == folder || (path.starts_with(folder) && path[folder.size()] == '/');
}

// The folder on the server that is at the mount point, if the source is SERVER:/FOLDER.
std::optional<std::string> folder_of(const Mount& mount) {
  const size_t colon = mount.source.rfind(':');
  if (colon == std::string::npos) return std::nullopt;
  return mount.source.substr(colon + 1) + "/" + mount.root;
}

Reach reach_of(const Mount& mount) {
  if (is_local(mount)) return Reach::Local;
  return folder_of(mount) || !mount.type.starts_with("fuse") ? Reach::Named : Reach::Unnamed;
}

// An equal mount point is enough only if the folders on the server do not differ.
sysv::FileSystem names_of_shared(const Mount& mount, bool is_own) {
  sysv::FileSystem names;
  const std::optional<std::string> folder = folder_of(mount);
  const std::string type = mount.type.starts_with("nfs") ? "nfs" : mount.type;
  (reach_of(mount) == Reach::Named ? names.names : names.traits)
      .push_back(name_of("source", type, mount.source));
  const bool by_a_user = !is_own && mount.type.starts_with("fuse") && folder;
  names.names.push_back(name_of(by_a_user ? type : "folder at", folder.value_or(type), mount.point));
  if (folder) names.traits = {name_of("folder", *folder), name_of("point", mount.point)};
  return names;
}

void append(std::vector<uint64_t>& to, const std::vector<uint64_t>& names, const std::set<uint64_t>& except) {
  for (const uint64_t name : names) {
    if (to.size() < sysv::DeviceNumbers::kMaxNamesAsked && !except.contains(name)) to.push_back(name);
  }
}

struct Volume {
  uint64_t name = 0;
  uint64_t id = 0;  // without the server's address, of which it may have several
};

// A name that two file systems of this machine have cannot tell another machine which is meant.
sysv::FileSystem name_shared(const Surroundings& machine, bool is_own, uint32_t device,
                             const Volume& volume) {
  const std::vector<Mount>& table = is_own ? machine.own : machine.programs;
  std::set<uint64_t> ambiguous;
  for (const Mount& other : table) {
    if (other.device == device || is_local(other)) continue;
    const sysv::FileSystem names = names_of_shared(other, is_own);
    ambiguous.insert(names.names.begin(), names.names.end());
    ambiguous.insert(names.traits.begin(), names.traits.end());
  }
  sysv::FileSystem all{.shared = true};
  if (volume.name != 0) all = {.names = {volume.name}, .traits = {volume.id}, .shared = true};
  for (const Mount& mount : table) {
    if (mount.device != device) continue;
    const sysv::FileSystem names = names_of_shared(mount, is_own);
    append(all.names, names.names, ambiguous);
    append(all.traits, names.traits, ambiguous);
  }
  return all;
}

// Its columns are the version, the server's address and port, the device, and the server's id for it.
Volume volume_of(const Surroundings& machine, uint32_t device) {
  for (const Words& words : split(machine.nfs_volumes)) {
    if (words.size() >= 5 && parse_device(words[3]) == device)
      return {name_of("volume", words[1], words[4]), name_of("volume", words[4])};
  }
  return {};
}

// The names that clients have for a local file system, if they mount its exports at the same paths.
sysv::FileSystem name_exported(const Surroundings& machine, uint32_t device) {
  sysv::FileSystem all{.shared = true};
  for (const Words& words : split(machine.exports)) {
    const std::string& folder = words.front();
    const Mount* holder = nullptr;
    for (const Mount& mount : machine.own) {
      if (is_within(folder, mount.point) && (holder == nullptr || mount.point.size() >= holder->point.size()))
        holder = &mount;
    }
    if (holder != nullptr && holder->device == device)
      append(all.names, {name_of("folder at", folder, folder)}, {});
  }
  return all;
}

// The first mount of the whole file system, or else of a part. Null if later mounts cover them all.
const Mount* main_mount(const std::vector<Mount>& table, uint32_t device) {
  std::map<std::string_view, uint32_t> uppermost;
  for (const Mount& mount : table) uppermost[mount.point] = mount.device;
  const Mount* found = nullptr;
  for (const Mount& mount : table) {
    if (mount.device != device || uppermost[mount.point] != device) continue;
    if (found == nullptr || (mount.root == "/" && found->root != "/")) found = &mount;
  }
  return found;
}

std::string point_for_programs(const Mount& own) {
  return own.source == warden::kOwnShm ? "/dev/shm" : own.point;
}

// Whether the machine has the same folder at that path, as it has not where a container binds its own /tmp.
bool is_machines_view(const std::vector<Mount>& own, const Mount& mount, uint32_t device) {
  return std::ranges::any_of(own, [&](const Mount& whole) {
    const std::string point = point_for_programs(whole);
    return (whole.device == device || whole.device == mount.device) && is_within(mount.point, point) &&
           PathHash().add(whole.root).add(mount.point.substr(point.size())).whole() ==
               PathHash().add(mount.root).whole();
  });
}

template <class Field>
const Mount* find(const std::vector<Mount>& table, Field Mount::* field, Field value) {
  const auto found = std::ranges::find(table, value, field);
  return found == table.end() ? nullptr : &*found;
}

// Keeps the differences between one machine's devices, so that two of them share 8 bits only if they do in
// Linux.
uint32_t private_number(uint64_t boot, uint32_t device) {
  return sysv::DeviceNumbers::spare_number((boot >> 32) + major(device), boot + minor(device));
}

}  // namespace

bool is_local(const Mount& mount) { return std::ranges::count(kLocalTypes, mount.type) != 0; }

std::vector<Mount> parse_mounts(std::string_view mountinfo) {
  std::vector<Mount> table;
  for (Words& words : split(mountinfo)) {
    const auto dash = std::ranges::find(words, "-");
    Mount mount;
    if (dash - words.begin() < 6 || words.end() - dash < 3 || !absl::SimpleAtoi(words[0], &mount.id))
      continue;
    table.push_back({mount.id, parse_device(words[2]), words[3], words[4], dash[1], dash[2]});
  }
  return table;
}

Surroundings Surroundings::of(pid_t thread) {
  Surroundings machine{read_file("/proc/sys/kernel/random/boot_id"),
                       parse_mounts(os::read_proc(getpid(), "mountinfo")),
                       parse_mounts(os::read_proc(thread, "mountinfo")), read_file("/proc/fs/nfsfs/volumes"),
                       read_file("/var/lib/nfs/etab")};
  // Each subvolume has a device of its own, which mountinfo does not show.
  for (Mount& mount : machine.own) {
    struct statx root{};
    if (mount.type == "btrfs" &&
        statx(AT_FDCWD, mount.point.c_str(), AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0, &root) == 0)
      mount.device = makedev(root.stx_dev_major, root.stx_dev_minor);
  }
  return machine;
}

Description describe(const Surroundings& machine, uint32_t device, uint64_t mount_id) {
  const Mount* own = find(machine.own, &Mount::device, device);
  const Mount* listed = own != nullptr ? own : find(machine.programs, &Mount::device, device);
  const Mount* through = find(machine.programs, &Mount::id, mount_id);
  const Mount* mount = through != nullptr ? through : listed;
  const uint64_t boot = name_of(machine.boot);
  Description result{.place = {.number = device, .machine = static_cast<uint32_t>(boot)}};
  if (mount == nullptr || mount->type == "nsfs") return result;  // such as a pipe

  result.point = mount->point;
  Place& place = result.place;
  const std::optional<std::string> folder = folder_of(*mount);
  place.number = private_number(boot, device);
  place.reach = reach_of(*mount);
  place.has_folder = folder && !is_local(*mount);
  place.point_length = mount->point.size();
  if (!is_local(*mount) || !is_machines_view(machine.own, *mount, device))
    place.path_on_server = PathHash().add(folder.value_or(mount->root)).whole();

  if (listed == nullptr) {  // a layer of an overlay, or a subvolume that is not mounted
    place.doubtful = std::ranges::any_of(machine.own, [&](const Mount& other) {
      return other.device == mount->device || (other.type == "btrfs" && other.source == mount->source);
    });
    if (!place.doubtful) place.reach = Reach::Private;
  } else if (!is_local(*listed)) {
    const Volume volume = volume_of(machine, device);
    result.volume = volume.name;
    result.question = name_shared(machine, own != nullptr, device, volume);
    for (const Mount& other : machine.programs) {
      if (other.device == device || is_local(other)) continue;
      for (const uint64_t name :
           names_of_shared(other, find(machine.own, &Mount::device, other.device) != nullptr).names)
        result.others.emplace(other.device, name);
    }
  } else if (listed->type == "proc") {  // each `keyspan run` mounts it afresh
    result.question = {.names = {name_of("local", listed->point)}};
  } else if (sysv::FileSystem exported = name_exported(machine, device); !exported.names.empty()) {
    place.exported = place.doubtful = true;  // a client may mount it elsewhere, or a folder within it
    result.question = std::move(exported);
  } else if (const Mount* main = main_mount(machine.own, device)) {
    result.question = {.names = {name_of("local", point_for_programs(*main))},
                       .wish = major(device) != 0 ? device : 0};
  } else {
    place.reach = Reach::Private;
  }
  if (result.question && result.question->names.empty()) {
    result.question.reset();
    place.doubtful = true;
  }
  return result;
}

}  // namespace keyspan::devices
