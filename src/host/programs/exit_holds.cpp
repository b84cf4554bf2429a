#include "programs/exit_holds.h"

namespace keyspan::programs {

ExitHold ExitHolds::take(int32_t pid) {
  const auto [entry, is_new] = entries_->try_emplace(pid);
  if (!is_new) return entry->second.hold.lock();
  ExitHold hold(nullptr, [weak = std::weak_ptr(entries_), pid](void*) {
    const std::shared_ptr<Entries> entries = weak.lock();
    if (!entries) return;
    const auto freed = entries->extract(pid);
    for (const std::function<void()>& waiter : freed.mapped().waiters) waiter();
  });
  entry->second.hold = hold;
  return hold;
}

void ExitHolds::when_free(int32_t pid, std::function<void()> done) {
  const auto entry = entries_->find(pid);
  entry == entries_->end() ? done() : entry->second.waiters.push_back(std::move(done));
}

}  // namespace keyspan::programs
