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

// What has to be waited for, by pid or by key space. A hold may outlive this, and then means nothing.
class ExitHolds {
 public:
  ExitHold take(int64_t key);
  bool empty() const { return entries_->empty(); }
  bool holds(int64_t key) const { return entries_->contains(key); }

  // Calls `done` once the key has no hold, at once if it has none.
  void when_free(int64_t key, std::function<void()> done);

 private:
  struct Entry {
    std::weak_ptr<void> hold;
    std::vector<std::function<void()>> waiters;
  };
  using Entries = absl::flat_hash_map<int64_t, Entry>;

  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
};

}  // namespace keyspan::programs
