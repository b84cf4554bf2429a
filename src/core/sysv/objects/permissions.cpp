#include "sysv/objects/permissions.h"

#include <algorithm>

#include "sysv/address.h"

namespace keyspan::sysv {

bool in_group(const Credentials& who, uint32_t gid) {
  return who.fs_gid.value_or(who.gid) == gid || std::ranges::find(who.groups, gid) != who.groups.end();
}

bool permits(const Header& object, const Credentials& who, uint32_t wanted) {
  uint32_t granted = object.mode;
  if (owns(object, who)) {
    granted >>= 6;
  } else if (in_group(who, object.gid) || in_group(who, object.cgid)) {
    granted >>= 3;
  }
  return ((wanted >> 6 | wanted >> 3 | wanted) & ~granted & 07) == 0 || who.cap_ipc_owner;
}

bool owns(const Header& object, const Credentials& who) {
  return who.uid == object.uid || who.uid == object.cuid;
}

// Root owns /dev/shm, and so may remove any file there.
Credentials for_files(Credentials who) {
  who.uid = who.fs_uid.value_or(who.uid);
  who.gid = who.fs_gid.value_or(who.gid);
  who.cap_ipc_owner = who.cap_dac_override;
  who.cap_sys_admin = who.cap_fowner || who.uid == 0;
  return who;
}

bool set_permissions(Header& object, const ipc_perm& wanted, int64_t now) {
  if (wanted.uid == UINT32_MAX || wanted.gid == UINT32_MAX) return false;
  object.uid = wanted.uid;
  object.gid = wanted.gid;
  object.mode = (object.mode & ~kAccessBits) | (wanted.mode & kAccessBits);
  object.ctime = now;
  return true;
}

void describe(const Header& object, ipc_perm& out) {
  out.__key = object.key;
  out.uid = object.uid;
  out.gid = object.gid;
  out.cuid = object.cuid;
  out.cgid = object.cgid;
  out.mode = object.mode;
  out.__seq = object.id >> kSlotBits;
}

}  // namespace keyspan::sysv
