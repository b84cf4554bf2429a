#pragma once

// The cluster's device numbers. Everything here is async-signal-safe and leaves errno alone.

#include <sys/stat.h>

#include <optional>

#include "abi/device_table.h"
#include "abi/marshal.h"

namespace keyspan::shim {

// A file, as the *at calls name it.
struct FileName {
  int folder;
  const char* path;
  int flags;
};

// The statx fields that place_of needs.
inline constexpr unsigned kMountAndTimes =
    0x4000 /* STATX_MNT_ID_UNIQUE */ | STATX_INO | STATX_CTIME | STATX_BTIME;

uint32_t device_of(const struct statx& file);

// Without the agent: the kernel's number, and doubtful.
devices::Place place_of(const FileName& name, const struct statx& file);

// Whether this user has been given a doubtful number on this node, in any process.
bool user_has_doubts();

// Puts the cluster's device number into what a call has just given for this file.
void correct(const FileName& name, struct stat& file);
void correct(const FileName& name, struct statx& file);

// Makes a call of the stat family, and corrects its result. Empty for any other call.
std::optional<long> stat_call(const programs::SystemCall& call);

// If this is a spread worker's forwarded file, its spread::kKeyAttribute.
std::optional<int64_t> key_behind(const char* path, uint64_t inode);

}  // namespace keyspan::shim
