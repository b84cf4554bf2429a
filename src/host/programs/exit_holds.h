#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

namespace keyspan::programs {

// Keeps a process's exit from being seen, for as long as any copy of it lasts.
using ExitHold = std::shared_ptr<void>;

// Stands for a process that the agent has never identified, such as one in a pid namespace of its own.
inline constexpr int32_t kUnknownProcess = 0;

// Stands for all that were let go before their undo and detaches could leave. Answers to homes wait for it.
inline constexpr int32_t kEarlyLeavers = -1;

// What each process's exit has to wait for, by pid. A hold may outlive this, and then means nothing.
class ExitHolds {
 public:
  ExitHold take(int32_t pid);
  bool empty() const { return entries_->empty(); }
  bool holds(int32_t pid) const { return entries_->contains(pid); }

  // Calls `done` once the process has no hold, at once if it has none.
  void when_free(int32_t pid, std::function<void()> done);

 private:
  struct Entry {
    std::weak_ptr<void> hold;
    std::vector<std::function<void()>> waiters;
  };
  using Entries = absl::flat_hash_map<int32_t, Entry>;

  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
};

}  // namespace keyspan::programs
