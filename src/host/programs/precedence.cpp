#include "programs/precedence.h"

#include <algorithm>

namespace keyspan::programs {
namespace {

// For a thread that is stopped on its way.
constexpr Duration kLongestIntent = 1s;

}  // namespace

void Precedence::note(Thread& thread, Time now) {
  const uint64_t began = thread.slot->intended_since.load(std::memory_order_acquire);
  if (began == 0 || std::exchange(thread.last_intent, began) == began) return;
  open_[&thread] = {{began, thread.slot->intended_id.load()}, now + kLongestIntent};
}

void Precedence::end(Thread& thread) {
  if (!open_.empty()) open_.erase(&thread);
}

bool Precedence::holds(const Thread& thread, uint64_t began, Time now) {
  if (open_.empty() || !names_object(thread.slot->frame.op)) return false;
  absl::erase_if(open_, [&](const auto& entry) {
    return now >= entry.second.limit || entry.first->slot->intended_since.load() != entry.second.intent.began;
  });
  const int32_t id = thread.slot->frame.id;
  return std::ranges::any_of(open_, [&](const auto& entry) {
    const auto& [other, open] = entry;
    return other != &thread && open.intent.id == id && open.intent.began < began &&
           (other->real_uid == thread.real_uid || other->process.host_parent == thread.process.host_pid);
  });
}

}  // namespace keyspan::programs
