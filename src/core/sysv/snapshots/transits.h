#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "sysv/call.h"

namespace keyspan::sysv {

// A shard's messages that have left their queues, but may not yet be in their receivers' segments. A snapshot
// would have them in neither.
class Transits {
 public:
  void begin(KeySpaceId space, const Origin& node, CallId receive) {
    open_[{node, receive}] = space;
    spaces_.insert(space);
  }
  void end(const Origin& node, CallId receive) { open_.erase({node, receive}); }
  void expel(const Origin& node) {
    absl::erase_if(open_, [&](const auto& each) { return each.first.first == node; });
  }
  void forget(const SpaceRange& spaces) {
    spaces_.erase(spaces_.lower_bound(spaces.first), spaces_.upper_bound(spaces.last));
  }

  bool has_open(KeySpaceId space) const {
    return std::ranges::any_of(open_, [&](const auto& each) { return each.second == space; });
  }
  bool has_had(KeySpaceId space) const { return spaces_.contains(space); }

  KS_FIELDS(open_, spaces_)

 private:
  absl::btree_map<std::pair<Origin, CallId>, KeySpaceId> open_;
  absl::btree_set<KeySpaceId> spaces_;
};

}  // namespace keyspan::sysv
