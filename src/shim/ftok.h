#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

#include "shim/mounts.h"

namespace keyspan::shim {

// Whether this machine serves the mount point by NFS, or, if `or_below`, a folder under it.
inline bool is_exported(const Mount& mount, bool or_below) {
  const size_t length = strlen(mount.point);
  return any_line("/var/lib/nfs/etab", [&](const char* line) {
    return strncmp(line, mount.point, length) == 0 &&
           (line[length] == '\t' || (or_below && line[length] == '/'));
  });
}

// Whether the file is local, and has an inode number that other file systems are bound to use too: memory
// file systems count from 1, and a disk's root has a fixed number.
inline bool is_local_with_common_inode(const Mount& mount, uint64_t inode) {
  const std::string_view type = mount.type;
  if (type == "tmpfs" || type == "devtmpfs") return !is_exported(mount, true);
  return ((type.starts_with("ext") && inode == 2) || (type == "xfs" && inode == 128)) &&
         !is_exported(mount, false);
}

// The eight bits of an ftok key that libc takes from the device number, which differs between machines. They
// come from the inode number's upper part instead, and from the mount point where that is safe. A shared
// file system adds nothing: its type, source and mount point all differ between its server and its clients.
inline uint8_t ftok_device(const struct stat& file, const char* mount_table) {
  uint8_t bits = 0;
  for (uint64_t rest = file.st_ino >> 16; rest != 0; rest >>= 8) bits ^= rest;
  const std::optional<Mount> mount = find_mount(mount_table, file.st_dev);
  if (!mount || !is_local_with_common_inode(*mount, file.st_ino)) return bits;
  uint32_t hash = 0;
  for (const uint8_t letter : std::string_view(mount->point)) hash = hash * 131 + letter;
  return bits ^ (1 + hash % 255);
}

}  // namespace keyspan::shim
