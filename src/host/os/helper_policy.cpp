#include "os/helper_policy.h"

#include <utility>

namespace keyspan::os {
namespace {

// One caller can keep a loop awake too, but only with short turns, to which a hand-over would add much.
constexpr Duration kQueuedTurn = 50us;

}  // namespace

// Helpers stay for as long as one thread could hardly do it all. They shorten the turns, and take the spare
// cores themselves, so those count only at the start.
void HelperPolicy::judge(Time now, Duration time_awake, bool has_spare_core) {
  const Duration elapsed = now - std::exchange(began_, now);
  const Duration work = time_awake - std::exchange(awake_before_, time_awake) + std::exchange(helped_, 0ns);
  const bool is_allowed = 4 * std::exchange(allowed_turns_, 0) >= 3 * turns_;
  const bool has_queue = work >= std::exchange(turns_, 0) * kQueuedTurn;
  const bool is_busy = is_allowed && work >= elapsed / 10 * 9;
  const bool is_crowded = is_busy && has_queue && has_spare_core;
  const bool begins = std::exchange(was_crowded_, is_crowded) && is_crowded;  // one stall fills one window
  if (begins || (is_full_ && is_busy)) full_until_ = now + kAfterLastFull;
  is_full_ = has_cores_ && now < full_until_;
}

}  // namespace keyspan::os
