#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <list>
#include <map>
#include <optional>

#include "sysv/call.h"

namespace keyspan::sysv {

// Holds back whatever could carry news of a change to mappings, or of an end that the kernel did not hold,
// until the homes have confirmed it.
//
// One that takes too long is *overdue*, and holds up no bystander. Its homes get its commands before any
// later ones of this node, and a segment's asks before it shows the count (see Recount). It still holds what
// could overtake an undo that has not left the node.
//
// Ends and held actions take their numbers from one rising counter.
class EndBarrier {
 public:
  using Shards = absl::btree_set<ShardId>;

  // What an action has to do with.
  struct Concern {
    std::optional<ShardId> shard;  // it sends a command there
  };

  // An undo list's end waits for its process's calls, until on_sent().
  void open_undo(CallId end, Shards homes) { open(end, {std::move(homes), false}); }
  void open_count(CallId end, ShardId home) { open(end, {{home}, true}); }
  void on_sent(CallId end);
  void confirm(CallId end);

  // An end that lasts from one call of this to the next is overdue.
  void age();

  bool is_clear(const Concern& concern) const { return !holds(UINT64_MAX, concern); }

  // Runs `action` once no earlier end is in its way. Only while not is_clear().
  void hold(CallId id, Concern concern, std::function<void()> action) {
    held_.push_back({id, concern, std::move(action)});
  }

 private:
  struct End {
    Shards homes;
    bool sent = false;
    bool aged = false;
  };

  struct Held {
    CallId id = 0;
    Concern concern;
    std::function<void()> action;
  };

  void open(CallId id, End end);
  bool is_hopeless(const Shards& homes) const;
  void make_overdue(CallId id, End end);
  bool holds(CallId action, const Concern& concern) const;
  void release();

  std::map<CallId, End> fresh_;
  std::map<CallId, Shards> overdue_;
  std::map<Shards, size_t> slow_homes_;  // with how many of the overdue have them
  std::map<CallId, End> unsent_;         // of the overdue
  std::list<Held> held_;
};

}  // namespace keyspan::sysv
