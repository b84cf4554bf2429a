#include "sim/warden.h"

#include "base/probe.h"

namespace keyspan::sim {

void Warden::extend_lease(Time lease_end) {
  lease_end_ = std::max(lease_end_, lease_end);
  look();
}

void Warden::set_stalled(bool stalled) {
  stalled_ = stalled;
  look();
}

void Warden::look() {
  if (retired_) return;
  const Time now = clock_.now();
  if (now >= fence_at_) {
    KS_PROBE("sim: the timer fenced a node");
    retired_ = true;
    return hooks_.on_fence();
  }
  if (stalled_) return look_at(fence_at_);

  const bool late = now >= lease_end_ - freeze_ahead_;
  fence_at_ = late ? kNever : lease_end_;
  if (!late) look_at(lease_end_ - freeze_ahead_);
  if (std::exchange(frozen_, late) != late) hooks_.on_freeze(late);
}

void Warden::look_at(Time time) {
  const Instant when = clock_.instant_of(time);
  if (when >= next_look_) return;
  next_look_ = when;
  sim_.at(when, [this] {
    if (sim_.now() != next_look_) return;
    next_look_ = kEndOfTime;
    look();
  });
}

}  // namespace keyspan::sim
