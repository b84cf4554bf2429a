#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "model/ids.h"
#include "sysv/files/sighting.h"
#include "sysv/snapshots/records.h"

namespace keyspan::sysv {

// Remembers which file each ftok key came from.
//
// libc's key is 16 bits of the inode number, 8 of the device number and the project. With the cluster's
// device numbers that is nearly always right, and this gives those 8 bits. It gives others to keep one key
// for a file that has two numbers, and to keep apart files of two file systems, such as the /tmp of two
// machines. One shard has all the files whose 16 bits are the same.
class FileKeys {
 public:
  // No file is ever forgotten, so one that comes after this many gets libc's key, which needs no record.
  static constexpr size_t kMaxFiles = 1024;

  // The 8 bits; -ENOTUNIQ if it cannot tell whether it knows the file; -ENOSPC if it would have to remember
  // the file, and cannot. A sighting without a path leaves no record.
  int resolve(NodeId from, const Sighting& sighting);

  // A file that has been given a key since the cluster started keeps that one.
  void save_to(std::vector<snapshot::Record>& records) const;
  void restore(const snapshot::File& saved);

  KS_FIELDS(files_, count_)

 private:
  static constexpr size_t kMaxNames = 64;
  static constexpr size_t kMaxViews = 1024;

  // How one machine knows a file.
  struct View {
    uint64_t device = 0;
    uint64_t born = 0;

    KS_FIELDS(device, born)
  };

  struct File {
    uint8_t bits = 0;
    Sighting first;                       // but for `changed`, which is the latest
    bool roamed = false;                  // a second node has seen it
    absl::btree_map<NodeId, View> views;  // the first, and those of nodes that have a local copy
    std::vector<uint64_t> names;

    KS_FIELDS(bits, first, roamed, views, names)
  };

  // From the weakest sign that a sighting is of a known file.
  enum class Match : uint8_t { None, Doubt, InodeReused, Time, Name, View };

  static Match compare(const File& file, NodeId from, const Sighting& sighting);
  static uint8_t choose_bits(const std::vector<File>& alike, const Sighting& sighting);
  static void learn(File& file, NodeId from, const Sighting& sighting);

  absl::btree_map<uint16_t, std::vector<File>> files_;  // by 16 bits of inode number
  uint64_t count_ = 0;
};

}  // namespace keyspan::sysv
