#pragma once

#include <absl/container/btree_map.h>

#include "sysv/files/memo.h"
#include "sysv/keyspaces/space.h"
#include "sysv/snapshots/records.h"

namespace keyspan::sysv {

// One shard's share of the key spaces' memos.
class Memos {
 public:
  static constexpr size_t kMaxLasting = 2048;
  static constexpr size_t kMaxRecent = 512;

  // See Memo. -ENOSPC if a new one that is not expendable finds no room.
  int64_t resolve(KeySpaceId space, const Memo& memo);

  // Adds the default space's memos from a snapshot. Any that were made before the restore yield to them.
  void restore(const Memos& saved);

  void forget(const SpaceRange& spaces);
  void save_to(std::vector<snapshot::Record>& records, KeySpaceId space) const;

  KS_FIELDS(lasting_, recent_, older_)

 private:
  struct Entry {
    uint64_t value = 0;
    uint64_t author = Memo::kNobody;

    KS_FIELDS(value, author)
  };
  using Entries = absl::btree_map<std::pair<KeySpaceId, uint64_t>, Entry>;

  Entries lasting_;
  // The expendable ones. When `recent_` is full, it takes the place of `older_`.
  Entries recent_;
  Entries older_;
};

}  // namespace keyspan::sysv
