#include "programs/exit_holds.h"

namespace keyspan::programs {

ExitHold ExitHolds::take(int64_t key) {
  const auto [entry, is_new] = entries_->try_emplace(key);
  if (!is_new) return entry->second.hold.lock();
  ExitHold hold(nullptr, [weak = std::weak_ptr(entries_), key](void*) {
    const std::shared_ptr<Entries> entries = weak.lock();
    if (!entries) return;
    const auto freed = entries->extract(key);
    for (const std::function<void()>& waiter : freed.mapped().waiters) waiter();
  });
  entry->second.hold = hold;
  return hold;
}

void ExitHolds::when_free(int64_t key, std::function<void()> done) {
  const auto entry = entries_->find(key);
  entry == entries_->end() ? done() : entry->second.waiters.push_back(std::move(done));
}

}  // namespace keyspan::programs
