#pragma once

// The council's pace. Only the lease and its margin bear on safety.

#include <algorithm>

#include "base/time.h"

namespace keyspan::council {

// Every node beats to its watcher, and the leader to the voters, this often.
inline constexpr Duration kBeat = 50ms;
inline constexpr Duration kLeaderTick = 25ms;

// A watcher reports its ward after kWardSilence. The leader then tries for kProbeTime before it suspects.
inline constexpr Duration kWardSilence = 150ms;
inline constexpr Duration kProbeTime = 75ms;

// A voter stands for election after 1 to 1.5 times this long without a leader.
inline constexpr Duration kElectionTimeout = 300ms;

// How much later than its deadline a node's fence may act, and how far two clocks may drift apart in a lease.
// Linux slews a clock by 500 parts in a million at most; this allows for twice that on each.
inline Duration lease_margin(Duration lease) { return 250ms + lease / 500; }

inline Duration renewal_interval(Duration lease) { return std::min<Duration>(lease / 6, 500ms); }

// Above this many nodes, what all of them might send to the leader at once must be rationed.
inline constexpr size_t kCrowd = 64;

// Between two tries of a node or of the leader. A leader that falls behind leaves everyone unanswered, so in
// a large cluster the retries must come no faster than the renewals do, or it would never catch up.
inline constexpr Duration kQuickRetry = 150ms;
inline Duration retry_interval(size_t nodes, Duration lease) {
  return std::clamp<Duration>(static_cast<int64_t>(nodes) * 750us, kQuickRetry,
                              std::max(kQuickRetry, renewal_interval(lease)));
}

// A clock that stands still while this node is stalled, so that its own stall is never taken for another
// node's silence. It is never faster than the real clock, so a lease that has ended on it has really ended.
class AwakeClock {
 public:
  explicit AwakeClock(const Clock& clock) : clock_(clock), read_at_(clock.now()), now_(read_at_) {}

  // The owner calls this on each event, and at least once a beat.
  void advance() {
    const Time real = clock_.now();
    now_ += std::min(real - read_at_, kBeat + 10ms);
    read_at_ = real;
  }

  Time now() const { return now_; }
  Time real() const { return read_at_; }
  Time real_now() const { return clock_.now(); }  // between events
  Time to_real(Time awake) const { return awake + (read_at_ - now_); }

 private:
  const Clock& clock_;
  Time read_at_;
  Time now_;
};

// Earlier than any reading of a clock, and safe to subtract from one.
inline constexpr Time kLongAgo{-std::chrono::hours(24 * 365)};

}  // namespace keyspan::council
