#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <functional>

#include "sysv/call.h"

namespace keyspan::sysv {

// Holds back whatever could carry news of a process's end, until the homes have confirmed what that end did.
// Ends and held actions take their numbers from one rising counter.
class EndBarrier {
 public:
  void open(CallId end) { unconfirmed_.insert(end); }
  void confirm(CallId end);
  bool settled() const { return unconfirmed_.empty(); }

  // Runs `action` once the earlier ends are confirmed. Only while not settled().
  void hold(CallId id, std::function<void()> action) { held_.emplace_back(id, std::move(action)); }

 private:
  absl::btree_set<CallId> unconfirmed_;  // ends of undo lists, and mapping counts
  std::deque<std::pair<CallId, std::function<void()>>> held_;
};

}  // namespace keyspan::sysv
