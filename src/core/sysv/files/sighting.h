#pragma once

// What one machine can tell of a file that is passed to ftok. The shim includes this too, so it is plain
// data. Texts are hashed, and 0 stands for what is not known.

#include <cstdint>

#include "base/fields.h"

namespace keyspan::sysv {

struct Sighting {
  enum class Reach : uint32_t {
    Local,    // a disk or memory of this machine, which may serve it to others
    Private,  // the same, but only some of the machine's programs have mounted it
    Named,    // shared, from a source that every machine calls the same
    Unnamed,  // perhaps shared, from who knows where
  };

  // Added to the answer if the shard that kept this file's record has been lost.
  static constexpr int kRecordLost = 256;

  uint64_t inode = 0;
  uint32_t number = 0;  // its st_dev in the cluster
  Reach reach = Reach::Local;
  uint32_t doubtful = 0;  // nonzero if it may have another number elsewhere
  uint32_t exported = 0;  // nonzero if this machine serves a part of its file system by NFS
  uint64_t device = 0;    // the kernel's st_dev, and which kernel that is
  uint64_t born = 0;      // in nanoseconds
  uint64_t changed = 0;
  uint64_t leaf = 0;  // the last part of its path

  // With the inode number, either of these identifies it. So does `number`, unless it is Local.
  uint64_t path = 0;
  uint64_t path_on_server = 0;

  uint64_t bound_from = 0;  // for a local file, the folder that a container's own bind mount shows

  KS_FIELDS(inode, number, reach, doubtful, exported, device, born, changed, leaf, path, path_on_server,
            bound_from)
};

}  // namespace keyspan::sysv
