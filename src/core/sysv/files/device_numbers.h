#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "sysv/call.h"
#include "sysv/snapshots/records.h"

namespace keyspan::sysv {

// Gives each file system one device number for the whole cluster, and never takes it back. ftok keeps only
// the low 8 bits, so those differ for as long as they can. Used only in kDeviceNumbersShard.
class DeviceNumbers {
 public:
  static constexpr size_t kMaxNamesAsked = 32;
  static constexpr size_t kMaxNames = 16384;

  // In a result: the file system may be one that has another number.
  static constexpr int64_t kDoubtful = int64_t{1} << 32;

  // A number that is no disk's, and that resolve() does not hand out while it has room.
  static uint32_t spare_number(uint64_t high, uint64_t low);

  // After the loss of its shard it cannot know what it has given.
  explicit DeviceNumbers(bool has_forgotten = false) : has_forgotten_(has_forgotten) {}

  int64_t resolve(const FileSystem& asked);

  // A number or a name that has been given since the cluster started stays as it is.
  void save_to(std::vector<snapshot::Record>& records) const;
  void restore(const snapshot::Device& saved);

  KS_FIELDS(has_forgotten_, numbers_, traits_, given_, doubted_, uses_)

 private:
  uint32_t choose(const FileSystem& asked);

  bool has_forgotten_;
  absl::btree_map<uint64_t, uint32_t> numbers_;  // by name
  absl::btree_set<uint64_t> traits_;
  absl::btree_set<uint32_t> given_;
  absl::btree_set<uint32_t> doubted_;
  absl::btree_map<uint8_t, uint32_t> uses_;  // of each value of the low 8 bits
};

}  // namespace keyspan::sysv
