#include "pages/directory/liveness.h"

#include "base/planted_bug.h"

namespace keyspan::pages {
namespace {

// After a longer wait, one more round trip costs little.
constexpr Duration kShortestLife = 50ms;
constexpr int kRoundTripsOfLife = 4;

// A slower answer tells of a stall, and not of the network.
constexpr Duration kLongestRoundTrip = 100ms;

}  // namespace

bool Liveness::is_confirmed(const Moment& now) const {
  return !outdated_ && (now.is_within(kShortestLife + kRoundTripsOfLife * round_trip_, heard_) ||
                        KS_PLANTED_BUG("lasting-word"));
}

void Liveness::on_others_turn() { outdated_ = !KS_PLANTED_BUG("unasked-waiter"); }

void Liveness::on_word(const Moment& now) {
  if (asked_ && now.is_within(kLongestRoundTrip, *asked_)) round_trip_ = now.time - asked_->time;
  heard_ = now;
  asked_.reset();
  outdated_ = false;
}

}  // namespace keyspan::pages
