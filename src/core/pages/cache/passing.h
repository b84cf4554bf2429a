#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "pages/cache/saver.h"

namespace keyspan::pages {

// Finds the single pages that nodes use in turn, as under a semaphore, and keeps no copy of them after a
// release. Such a copy is stale before it is next read, and the next writer would wait for its recall.
//
// A recall speaks for passing a page on, and so does finding it changed on its return. Finding it unchanged
// speaks against, more loudly.
class Passing {
 public:
  Passing(Memory& memory, Holdings& holdings, Saver& saver)
      : memory_(memory), holdings_(holdings), saver_(saver) {}

  bool passes(SegmentId segment, PageIndex page) const;

  void on_recall(const Holding& holding, const Recall& recall);
  void on_grant(const Grant& grant);
  void on_release();

 private:
  using PageKey = std::pair<SegmentId, PageIndex>;

  struct Record {
    int score = 0;                 // it is passed on while this is positive
    std::optional<uint64_t> hash;  // of what it held when it was
  };

  Memory& memory_;
  Holdings& holdings_;
  Saver& saver_;
  absl::btree_map<PageKey, Record> records_;
  absl::btree_set<PageKey> in_hand_;  // to be passed on at the next release
};

}  // namespace keyspan::pages
