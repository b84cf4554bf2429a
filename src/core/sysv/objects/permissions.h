#pragma once

#include <sys/ipc.h>

#include "sysv/listing/listing.h"

namespace keyspan::sysv {

inline constexpr uint32_t kRead = 0444;
inline constexpr uint32_t kWrite = 0222;
inline constexpr uint32_t kExecute = 0111;
inline constexpr uint32_t kAccessBits = 0777;

// A bit in any of the three classes of `wanted` asks for that access.
bool permits(const Header& object, const Credentials& who, uint32_t wanted);

bool in_group(const Credentials& who, uint32_t gid);
bool owns(const Header& object, const Credentials& who);

// The caller as a file in /dev/shm would judge it, in System V's terms.
Credentials for_files(Credentials who);

// IPC_SET's common part. False, with nothing changed, if it names an invalid user or group.
bool set_permissions(Header& object, const ipc_perm& wanted, int64_t now);

// Fills in the fields of a zeroed structure.
void describe(const Header& object, ipc_perm& out);

}  // namespace keyspan::sysv
