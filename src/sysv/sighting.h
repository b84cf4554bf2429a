#pragma once

// What one machine can tell of a file that is passed to ftok. The shim includes this too, so it is plain
// data. Texts are hashed, and 0 stands for what is not known.

#include <cstdint>

#include "base/fields.h"

namespace keyspan::sysv {

struct Sighting {
  enum class Reach : uint64_t {
    Local,    // a disk or memory of this machine, which may serve it to others
    Named,    // shared, from a source that every machine calls the same
    Unnamed,  // perhaps shared, from who knows where
  };

  uint64_t inode = 0;
  uint64_t device = 0;
  Reach reach = Reach::Local;
  uint64_t born = 0;  // in nanoseconds
  uint64_t changed = 0;
  uint64_t leaf = 0;  // the last part of its path

  // With the inode number, any one of these identifies it.
  uint64_t path = 0;
  uint64_t path_on_server = 0;
  uint64_t mount_point = 0;  // of a shared file system
  uint64_t source = 0;

  KS_FIELDS(inode, device, reach, born, changed, leaf, path, path_on_server, mount_point, source)
};

}  // namespace keyspan::sysv
