#include "node/poll_policy.h"

#include <algorithm>
#include <utility>

namespace keyspan::node {
namespace {

constexpr Duration kAtOnce = 250us;  // room to wake a thread and then an agent
constexpr Duration kSlowAnswer = 1ms;
constexpr int kStreak = 12;
constexpr Duration kClaimTime = 400us;
constexpr Duration kPageTime = 300us;
constexpr Duration kLongestLinger = 4ms;
constexpr Duration kSteadyGap = 10ms;
constexpr int kSteady = 4;

}  // namespace

PollHint PollPolicy::of_command(Time now) {
  if (cause_ == PollHint::Offer) return PollHint::Claim;
  streak_ = now - answered_at_ < kAtOnce ? std::min(streak_ + 1, kStreak * 2) : streak_ / 2;
  commanded_at_ = now;
  if (streak_ < kStreak) return PollHint::Calm;
  note_eager(now);
  return PollHint::Eager;
}

PollHint PollPolicy::of_preview(Time now) {
  if (cause_ == PollHint::Eager) return PollHint::Eager;
  step_offers_ = true;
  note(PollHint::Offer, now);
  return PollHint::Offer;
}

PollHint PollPolicy::of_forward() { return std::exchange(step_offers_, false) ? PollHint::Offer : cause_; }

void PollPolicy::note(PollHint hint, Time now) {
  if (hint == PollHint::Eager) note_eager(now);
  if (hint == PollHint::Offer && now > claim_until_ && claims_.take_chance()) claim_until_ = now + kClaimTime;
  if (hint != PollHint::Claim || claim_until_ == Time()) return;
  if (now <= std::exchange(claim_until_, Time())) {
    claims_.on_hit();
  } else {
    claims_.on_miss();
  }
}

// A program spreads its calls over many homes, so each sees gaps. Poll through those that are short.
void PollPolicy::note_eager(Time now) {
  const Duration gap = now - std::exchange(eager_at_, now);
  linger_ = gap > kLongestLinger ? kShortestLinger : std::clamp(4 * gap, linger_, kLongestLinger);
}

void PollPolicy::on_answer(Time now) {
  answered_at_ = now;
  if (now - commanded_at_ > kSlowAnswer) streak_ /= 2;
}

void PollPolicy::on_page_sent(Time now) {
  if (now > pages_until_) {
    if (std::exchange(pages_until_, Time()) != Time()) pages_.on_miss();
    if (!pages_.take_chance()) return;
  }
  pages_until_ = now + kPageTime;
}

void PollPolicy::on_page_received(Time now) {
  if (now <= pages_until_) pages_.on_hit();
  on_page_sent(now);
}

Time PollPolicy::until() const { return std::max({eager_at_ + linger_, claim_until_, pages_until_}); }

// A gap within one call's messages says nothing about the next call.
void PollPolicy::on_traffic(Time now, bool is_about_pages) {
  page_share_ += ((is_about_pages ? 1 : 0) - page_share_) / 64;
  const Duration gap = now - std::exchange(traffic_at_, now);
  if (gap > kSteadyGap) {
    steadiness_ = std::max(steadiness_ - 2, 0);
  } else if (gap > kAtOnce) {
    steadiness_ = std::min(steadiness_ + 1, 4 * kSteady);
  }
}

Time PollPolicy::steady_until() const { return steadiness_ >= kSteady ? traffic_at_ + kSteadyGap : Time(); }

}  // namespace keyspan::node
