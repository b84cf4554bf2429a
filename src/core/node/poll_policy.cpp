#include "node/poll_policy.h"

#include <algorithm>
#include <utility>

namespace keyspan::node {
namespace {

constexpr Duration kAtOnce = 250us;  // room to wake a thread and then an agent
constexpr Duration kSlowAnswer = 1ms;
constexpr int kStreak = 12;

// The first spans a few hops between sleeping agents. Past the second, a wake-up adds under 2% to the gap.
constexpr Duration kShortGap = 400us;
constexpr Duration kLongGap = 4ms;

// Long gaps are polled through while a third of them or more end in time.
constexpr int kCreditForHit = 2;
constexpr int kMostCredit = 8;

}  // namespace

bool PollPolicy::of_command(Time now) {
  streak_ = now - answered_at_ < kAtOnce ? std::min(streak_ + 1, kStreak * 2) : streak_ / 2;
  commanded_at_ = now;
  const bool eager = cause_ || streak_ >= kStreak || now - waited_at_ < kLongGap;
  if (eager) on_eager_message(now);
  return eager;
}

// Its claim is about to come by.
bool PollPolicy::of_preview(Time now) {
  on_eager_message(now);
  return cause_ = true;
}

void PollPolicy::on_eager_message(Time now) {
  if (!slow_network_) note_event(now);
}

void PollPolicy::on_answer(Time now) {
  answered_at_ = now;
  if (now - commanded_at_ > kSlowAnswer) streak_ /= 2;
}

void PollPolicy::on_sleeper_served(Time now) {
  waited_at_ = now;
  on_eager_message(now);
}

// The next may need no network.
void PollPolicy::on_fault(Time now) {
  waited_at_ = now;
  note_event(now);
}

void PollPolicy::note_event(Time now) {
  const Duration gap = now - std::exchange(event_at_, now);
  if (gap > kShortGap) credit_ = std::clamp(credit_ + (gap <= kLongGap ? kCreditForHit : -1), 0, kMostCredit);
}

Time PollPolicy::until() const { return event_at_ + (credit_ > 0 && !slow_network_ ? kLongGap : kShortGap); }

}  // namespace keyspan::node
