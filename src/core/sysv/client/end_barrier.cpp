#include "sysv/client/end_barrier.h"

#include <algorithm>

namespace keyspan::sysv {

// Homes that have let one end become overdue get no time for the next.
void EndBarrier::open(CallId id, End end) {
  if (is_hopeless(end.homes)) return make_overdue(id, std::move(end));
  fresh_[id] = std::move(end);
}

bool EndBarrier::is_hopeless(const Shards& homes) const {
  for (const ShardId home : homes) {
    for (auto slow = slow_homes_.lower_bound({home});
         slow != slow_homes_.end() && *slow->first.begin() == home; ++slow) {
      if (std::ranges::includes(homes, slow->first)) return true;
    }
  }
  return false;
}

void EndBarrier::make_overdue(CallId id, End end) {
  if (overdue_.emplace(id, end.homes).second) ++slow_homes_[end.homes];
  if (!end.sent) unsent_[id] = std::move(end);
}

void EndBarrier::on_sent(CallId end) {
  if (const auto found = fresh_.find(end); found != fresh_.end()) found->second.sent = true;
  if (unsent_.erase(end) > 0) release();
}

void EndBarrier::confirm(CallId end) {
  fresh_.erase(end);
  if (const auto late = overdue_.extract(end); late && --slow_homes_.at(late.mapped()) == 0)
    slow_homes_.erase(late.mapped());
  unsent_.erase(end);
  release();
}

void EndBarrier::age() {
  while (!fresh_.empty() && fresh_.begin()->second.aged) {
    auto oldest = fresh_.extract(fresh_.begin());
    make_overdue(oldest.key(), std::move(oldest.mapped()));
  }
  for (auto& [id, end] : fresh_) end.aged = true;
  release();
}

bool EndBarrier::holds(CallId action, const Concern& concern) const {
  if (!fresh_.empty() && fresh_.begin()->first < action) return true;
  return std::any_of(unsent_.begin(), unsent_.lower_bound(action), [&](const auto& entry) {
    return concern.shard && entry.second.homes.contains(*concern.shard);
  });
}

void EndBarrier::release() {
  for (auto at = held_.begin(); at != held_.end() && (fresh_.empty() || at->id < fresh_.begin()->first);) {
    if (holds(at->id, at->concern)) {
      ++at;
      continue;
    }
    const std::function<void()> action = std::move(at->action);
    held_.erase(at);
    action();
    at = held_.begin();  // it may have released others
  }
}

}  // namespace keyspan::sysv
