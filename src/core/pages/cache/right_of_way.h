#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "pages/writeback/saver.h"

namespace keyspan::pages {

// An unlock waits for the pages of its node's other processes, and all who want the lock wait with it. So
// when a sleeper gets a lock that is held only briefly, those pages are saved at once, and their writers wait
// for the unlock before they get more. Only speed depends on it.
class RightOfWay {
 public:
  RightOfWay(Holdings& holdings, Saver& saver) : holdings_(holdings), saver_(saver) {}

  void begin_call(const SyncCall& call, Time now);

  // `usual_wait` is that of a miss.
  void wake(uint32_t thread, Duration usual_wait, Time now);

  // Until when the fault waits at most. An unlock can bring that forward.
  Time wait_of(const Fault& fault) const;

  void forget_thread(uint32_t thread);
  void clear();

 private:
  struct Thread {
    SyncCall call;  // the last
    std::optional<Time> woke;
  };

  bool is_locking(const Thread& thread) const {
    return thread.call.may_lock() && locks_.contains(thread.call.key);
  }
  void save_neighbours(const SyncCall& call);

  Holdings& holdings_;
  Saver& saver_;
  absl::flat_hash_map<uint32_t, Thread> threads_;
  absl::btree_map<uint32_t, Time> holders_;        // by thread: when their right of way lapses
  absl::flat_hash_map<uint64_t, Duration> locks_;  // by SyncCall::key: how long they are usually held
};

}  // namespace keyspan::pages
