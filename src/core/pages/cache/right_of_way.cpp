#include "pages/cache/right_of_way.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMostLocks = 4096;
constexpr int kWaitsOfABriefHold = 4;
constexpr Duration kAlwaysBrief = 1ms;
constexpr Duration kLongestWait = 20ms;

// A process that has waited more often for its pages since its last release may keep them.
constexpr uint64_t kMostWaitsToRepeat = 8;

}  // namespace

void RightOfWay::begin_call(const SyncCall& call, Time now) {
  const Thread last = std::exchange(threads_[call.thread], {call});
  holders_.erase(call.thread);
  if (!last.woke) return;
  if (!call.unlocks(last.call)) return void(locks_.erase(last.call.key));
  if (locks_.size() >= kMostLocks) locks_.clear();
  const Duration held = now - *last.woke;
  Duration& usual = locks_.try_emplace(call.key, held).first->second;
  usual += (held - usual) / 4;
}

void RightOfWay::wake(uint32_t id, Duration usual_wait, Time now) {
  Thread& thread = threads_[id];
  thread.woke = now;
  const auto lock = locks_.find(thread.call.key);
  if (!thread.call.may_lock() || lock == locks_.end() ||
      lock->second > std::min(kAlwaysBrief + kWaitsOfABriefHold * usual_wait, kLongestWait / 2))
    return;
  absl::erase_if(holders_, [&](const auto& holder) { return holder.second <= now; });
  holders_[id] = now + 2 * lock->second;
  if (!holdings_.at_risk().empty()) save_neighbours(thread.call);
}

void RightOfWay::save_neighbours(const SyncCall& call) {
  absl::btree_set<uint32_t> exempt = saver_.writers().find_silent();
  for (const auto& [id, thread] : threads_) {
    if (is_locking(thread)) exempt.insert(thread.call.process);
  }
  for (const ExtentId& extent : holdings_.at_risk()) {
    const Holding& holding = *holdings_.find(extent);
    if (holding.space != call.space) continue;
    PageSet due, staying;
    saver_.writers().for_each_writer(extent, [&](uint32_t process, const PageSet& pages) {
      (exempt.contains(process) || saver_.regains().of(process).waits > kMostWaitsToRepeat ? staying : due) |=
          pages;
    });
    if ((due - staying).any()) saver_.flush(holding, due - staying);
  }
}

// Whoever holds a lock, with right of way or not, may be keeping others waiting too.
Time RightOfWay::wait_of(const Fault& fault) const {
  Time until;
  if (holders_.empty() || fault.access != Access::Write || is_lazy(fault.segment)) return until;
  const auto own = threads_.find(fault.thread);
  const SegmentInfo* segment = holdings_.attached(fault.segment);
  if (segment == nullptr || saver_.regains().of(fault.process).waits > kMostWaitsToRepeat ||
      (own != threads_.end() && is_locking(own->second)))
    return until;
  for (const auto& [thread, lapse] : holders_) {
    const SyncCall& call = threads_.at(thread).call;
    if (call.process == fault.process) return {};
    if (call.space == segment->space) until = std::max(until, lapse);
  }
  return until;
}

void RightOfWay::forget_thread(uint32_t thread) {
  threads_.erase(thread);
  holders_.erase(thread);
}

void RightOfWay::clear() {
  threads_.clear();
  holders_.clear();
}

}  // namespace keyspan::pages
