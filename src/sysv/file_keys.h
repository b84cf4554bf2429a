#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "model/ids.h"
#include "sysv/sighting.h"

namespace keyspan::sysv {

// Remembers which file each ftok key came from.
//
// libc's key is 16 bits of the inode number, 8 of the device number and the project. Device numbers differ
// between machines, so this hands out those 8 bits instead: the same for one file, whichever machine asks,
// and different for different files. One shard has all the files whose 16 bits are the same.
class FileKeys {
 public:
  // Past this many, or 256 with the same 16 bits, the file that was asked for longest ago is forgotten.
  static constexpr size_t kMaxFiles = 1024;

  // The 8 bits, or -ENOTUNIQ if it cannot tell whether it knows the file.
  int resolve(NodeId from, const Sighting& sighting);

  KS_FIELDS(files_, uses_)

 private:
  static constexpr size_t kMaxNames = 16;
  static constexpr size_t kMaxViews = 1024;

  // How one node knows a file.
  struct View {
    uint64_t device = 0;
    uint64_t born = 0;

    KS_FIELDS(device, born)
  };

  struct File {
    Sighting first;                       // but for `changed`, which is the latest
    bool roamed = false;                  // a second node has seen it
    absl::btree_map<NodeId, View> views;  // the first, and those of nodes that have a local copy
    std::vector<uint64_t> names;          // the latest first
    uint64_t last_use = 0;

    KS_FIELDS(first, roamed, views, names, last_use)
  };

  // From the weakest sign that a sighting is of a known file.
  enum class Match : uint8_t { None, Doubt, InodeReused, Time, Name, View };
  using Files = absl::btree_map<uint32_t, File>;  // by 16 bits of inode number, then the 8 bits

  static Match compare(const File& file, NodeId from, const Sighting& sighting);
  uint32_t make_room(uint64_t inode);
  void forget_oldest(Files::iterator begin, Files::iterator end);

  Files files_;
  uint64_t uses_ = 0;
};

}  // namespace keyspan::sysv
