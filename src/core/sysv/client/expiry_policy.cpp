#include "sysv/client/expiry_policy.h"

namespace keyspan::sysv {
namespace {

constexpr Duration kShortestLife = 5ms;
constexpr Duration kLongestLife = 24h;
constexpr int kSlack = 4;

}  // namespace

Expiry ExpiryPolicy::first(ShardId home) const {
  return {
      clock_.wall() + homes_[home].lead,
      std::clamp(std::max(kSlack * usual_call_, 2 * homes_[home].last_call), kShortestLife, kLongestLife)};
}

// The home read its clock at some time between the call's sending and now.
Expiry ExpiryPolicy::next(ShardId home, const Expiry& last, const Expired& expired) {
  Duration& lead = homes_[home].lead;
  const WallTime now = clock_.wall();
  lead = std::max(std::min(lead, lead + (expired.now - last.sent)), expired.now - now);
  return {now + lead, std::min(kSlack * last.life, kLongestLife)};
}

void ExpiryPolicy::note_answer(ShardId home, const Expiry& expiry) {
  const Duration taken =
      std::clamp<Duration>(clock_.wall() + homes_[home].lead - expiry.sent, 1us, expiry.life);
  homes_[home].last_call = taken;
  usual_call_ += (taken > usual_call_ ? usual_call_ : -usual_call_) / 8;
  usual_call_ = usual_call_ == Duration() ? taken : std::min(usual_call_, 2 * kSlack * taken);
}

}  // namespace keyspan::sysv
