#include "sysv/client/expiry_policy.h"

namespace keyspan::sysv {
namespace {

constexpr Duration kShortestLife = 5ms;
constexpr Duration kLongestLife = 24h;
constexpr Duration kShortestTrip = 50us;
constexpr int kSlack = 4;

}  // namespace

Duration ExpiryPolicy::usual_life(ShardId home) const {
  return std::clamp(std::max(kSlack * usual_call_, 2 * homes_[home].last_call), kShortestLife, kLongestLife);
}

Duration ExpiryPolicy::cut_short(Duration life, Time alarm, Duration round_trip) const {
  if (alarm == kNever) return life;
  return std::min(life, std::max(alarm - clock_.now(), Duration()) + std::max(round_trip, kShortestTrip));
}

Expiry ExpiryPolicy::first(ShardId home, Time alarm) const {
  return {now_at(home), cut_short(usual_life(home), alarm, std::max(usual_call_, homes_[home].last_call))};
}

// The home read its clock at some time between the call's sending and now.
Expiry ExpiryPolicy::next(ShardId home, const Expiry& last, const Expired& expired, Time alarm) {
  Duration& lead = homes_[home].lead;
  const WallTime now = clock_.wall();
  const Duration round_trip = std::min<Duration>(now + lead - last.sent, kLongestLife);
  lead = std::max(std::min(lead, lead + (expired.now - last.sent)), expired.now - now);
  return {now + lead, cut_short(std::min(kSlack * last.life, kLongestLife), alarm, round_trip)};
}

// A call counts for no more than its own life, so any number that are held up together count as one.
void ExpiryPolicy::note_answer(ShardId home, const Expiry& expiry) {
  const Duration taken = std::clamp<Duration>(now_at(home) - expiry.sent, 1us, expiry.life);
  homes_[home].last_call = taken;
  usual_call_ += (taken > usual_call_ ? usual_call_ : -usual_call_) / 8;
  usual_call_ = usual_call_ == Duration() ? taken : std::min(usual_call_, 2 * kSlack * taken);
}

}  // namespace keyspan::sysv
