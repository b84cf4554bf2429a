#pragma once

#include <absl/container/btree_map.h>

#include "programs/thread.h"

namespace keyspan::programs {

// The threads that have slots, in order of process.
class ThreadTable {
 public:
  using Key = std::pair<ProcessId, pid_t>;  // and the host tid

  // Null if that would pass a limit.
  Thread* add(Process& process, pid_t host_tid, int32_t tid, Rights rights, const CallLimits& limits);
  void remove(const Key& key);

  size_t size() const { return threads_.size(); }
  const auto& threads() const { return threads_; }
  Thread* find(const Key& key);
  Thread* find(int32_t tid);  // as the node numbers it
  Thread* find_by_host_tid(pid_t host_tid);
  std::vector<Key> threads_of(ProcessId process) const;

  // Goes round all threads. Null if there is none.
  Thread* next();

 private:
  absl::btree_map<Key, std::unique_ptr<Thread>> threads_;
  absl::flat_hash_map<ProcessId, size_t> slots_per_process_;
  absl::flat_hash_map<uint32_t, size_t> slots_per_user_;
  absl::flat_hash_map<int32_t, Thread*> by_tid_;  // the latest of each id
  absl::flat_hash_map<pid_t, Thread*> by_host_tid_;
  Key visited_;
};

}  // namespace keyspan::programs
