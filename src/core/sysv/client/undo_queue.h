#pragma once

#include <deque>
#include <map>
#include <optional>

#include "sysv/client/end_barrier.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {

// Paces the undo of a node's ended processes. Each sends a command to every shard that it has used, and a
// whole job's at once would stall the agents. The EndBarrier keeps other commands behind those that wait.
class UndoQueue {
 public:
  static constexpr size_t kMostUnderWay = 4096;  // commands

  struct Entry {
    EndUndo end;
    EndBarrier::Shards homes;
  };

  void push(Entry entry) { waiting_.push_back(std::move(entry)); }

  // The oldest, if there is room to send it.
  std::optional<Entry> pop();

  void confirm(CallId end);

  // Stops counting what is under way, so that a silent home cannot hold up the ends that follow.
  void age();

 private:
  std::deque<Entry> waiting_;
  std::map<CallId, size_t> under_way_;
  size_t commands_ = 0;  // their sum
};

}  // namespace keyspan::sysv
