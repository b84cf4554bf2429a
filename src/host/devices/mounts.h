#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "abi/device_table.h"
#include "sysv/call.h"

namespace keyspan::devices {

struct Mount {
  uint64_t id = 0;
  uint32_t device = 0;
  std::string root;  // the folder of the file system that is mounted
  std::string point;
  std::string type;
  std::string source;
};

// Whether its type pins it to one machine.
bool is_local(const Mount& mount);

std::vector<Mount> parse_mounts(std::string_view mountinfo);

// What a machine has mounted, and what one of its programs sees.
struct Surroundings {
  std::string boot;
  std::vector<Mount> own;  // the agent's
  std::vector<Mount> programs;
  std::string nfs_volumes;  // /proc/fs/nfsfs/volumes
  std::string exports;      // /var/lib/nfs/etab

  // It touches no network file system, but may be slow.
  static Surroundings of(pid_t thread);
};

struct Description {
  // Its number is final if there is nothing to ask. Otherwise it is one that no other file system has.
  Place place;
  std::string point;
  std::optional<sysv::FileSystem> question;
  uint64_t volume = 0;                       // NFS's own name for it, which two devices may share
  std::multimap<uint32_t, uint64_t> others;  // the names of shared file systems beside it, by device
};

// `mount` is the id in mountinfo, or 0 if it is not known.
Description describe(const Surroundings& machine, uint32_t device, uint64_t mount);

}  // namespace keyspan::devices
