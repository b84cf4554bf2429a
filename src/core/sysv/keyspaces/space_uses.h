#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "model/ids.h"

namespace keyspan::sysv {

// What keeps a released space from being removed: programs, and the holds of a scheduler. Both end with their
// node's incarnation, so a dead node leaks no space.
class SpaceUses {
 public:
  // Entries are counted, since a node's Leave can cross the answer to its next Enter.
  void enter(const Origin& node) { ++entries_[node]; }

  void leave(const Origin& node, uint64_t entries) {
    uint64_t& left = entries_[node];
    left -= std::min(left, entries);
    if (left == 0) entries_.erase(node);
  }

  void hold(const std::string& holder, const Origin& node) { holds_[holder] = node; }

  void release(const std::string& holder) {
    holds_.erase(holder);
    released_ = true;
  }

  void expel(const Origin& node) {
    entries_.erase(node);
    absl::erase_if(holds_, [&](const auto& hold) { return hold.second == node; });
  }

  bool is_idle() const { return entries_.empty() && holds_.empty(); }
  bool is_due_for_removal() const { return released_ && is_idle(); }

  KS_FIELDS(entries_, holds_, released_)

 private:
  absl::btree_map<Origin, uint64_t> entries_;
  absl::btree_map<std::string, Origin> holds_;
  bool released_ = false;
};

}  // namespace keyspan::sysv
