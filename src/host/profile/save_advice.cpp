#include "profile/save_advice.h"

#include <utility>

namespace keyspan::profile {
namespace {

constexpr Duration kLongestWait = 1s;  // a longer one points to a fault in the cluster

}  // namespace

void SaveAdvice::see(const programs::Wait& wait, Time now) {
  const bool rewrites = wait.saved_by != programs::SavedBy::Nothing;
  if ((!rewrites && wait.cause != programs::Cause::Save) || now - wait.since > kLongestWait) return;
  Process& process = processes_[wait.pid];
  process.last = wait;
  process.rewrites |= rewrites;
  if (std::exchange(process.last_look, looks_) != looks_) ++process.waiting;
}

std::vector<programs::Wait> SaveAdvice::end_look(Time now) {
  absl::erase_if(slow_at_, [&](const auto& entry) { return now - entry.second > kMemory; });
  std::vector<programs::Wait> slow;
  for (const auto& [pid, process] : processes_) {
    if (process.last_look != looks_ || !process.rewrites || 2 * process.waiting <= kLooks) continue;
    if (slow_at_.insert_or_assign({process.last.uid, process.last.space}, now).second)
      slow.push_back(process.last);
  }
  if (++looks_ % kLooks == 0) processes_.clear();
  return slow;
}

}  // namespace keyspan::profile
