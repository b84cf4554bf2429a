#include "node/eagerness.h"

#include <algorithm>
#include <utility>

namespace keyspan::node {
namespace {

constexpr Duration kAtOnce = 250us;  // room to wake a thread and then an agent
constexpr Duration kSlowAnswer = 1ms;
constexpr int kStreak = 12;
constexpr Duration kClaimTime = 400us;
constexpr Duration kLongestLinger = 4ms;

}  // namespace

Pace Eagerness::of_command(Time now) {
  if (cause_ == Pace::Offer) return Pace::Claim;
  streak_ = now - answered_at_ < kAtOnce ? std::min(streak_ + 1, kStreak * 2) : streak_ / 2;
  commanded_at_ = now;
  if (streak_ < kStreak) return Pace::Calm;
  note_eager(now);
  return Pace::Eager;
}

Pace Eagerness::of_preview(Time now) {
  if (cause_ == Pace::Eager) return Pace::Eager;
  step_offers_ = true;
  note(Pace::Offer, now);
  return Pace::Offer;
}

Pace Eagerness::of_forward() { return std::exchange(step_offers_, false) ? Pace::Offer : cause_; }

void Eagerness::note(Pace pace, Time now) {
  if (pace == Pace::Eager) note_eager(now);
  if (pace == Pace::Offer && now > claim_until_ && claims_.take_chance()) claim_until_ = now + kClaimTime;
  if (pace != Pace::Claim || claim_until_ == Time()) return;
  if (now <= std::exchange(claim_until_, Time())) {
    claims_.on_hit();
  } else {
    claims_.on_miss();
  }
}

// A program spreads its calls over many homes, so each sees gaps. Poll through those that are short.
void Eagerness::note_eager(Time now) {
  const Duration gap = now - std::exchange(eager_at_, now);
  linger_ = gap > kLongestLinger ? kShortestLinger : std::clamp(4 * gap, linger_, kLongestLinger);
}

void Eagerness::on_answer(Time now) {
  answered_at_ = now;
  if (now - commanded_at_ > kSlowAnswer) streak_ /= 2;
}

Time Eagerness::until() const { return std::max(eager_at_ + linger_, claim_until_); }

}  // namespace keyspan::node
