#pragma once

#include <absl/container/btree_map.h>

#include "sysv/keyspaces/space.h"

namespace keyspan::sysv {

// The spaces in which a shard creates nothing more. A range reaches from one living space to the next, so
// there is about one for each of those, however many spaces have come and gone.
class ClosedSpaces {
 public:
  bool contains(KeySpaceId space) const {
    const auto range = first_by_last_.lower_bound(space);
    return range != first_by_last_.end() && range->second <= space;
  }

  void add(SpaceRange range) {
    for (auto at = first_by_last_.lower_bound(range.first);
         at != first_by_last_.end() && at->second <= range.last; at = first_by_last_.erase(at)) {
      range = {std::min(range.first, at->second), std::max(range.last, at->first)};
    }
    first_by_last_[range.last] = range.first;
  }

  KS_FIELDS(first_by_last_)

 private:
  absl::btree_map<KeySpaceId, KeySpaceId> first_by_last_;
};

}  // namespace keyspan::sysv
