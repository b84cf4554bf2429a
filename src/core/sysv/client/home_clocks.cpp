#include "sysv/client/home_clocks.h"

#include "base/planted_bug.h"

namespace keyspan::sysv {
namespace {

constexpr int kPartsPerDrift = 1000;  // NTP slews each of two clocks by up to half of that

NodeId clock_owner(const HomeClocks::Head& head) {
  return KS_PLANTED_BUG("foreign-clock") ? kNoNode : head.node;
}

}  // namespace

Moment HomeClocks::Reading::at(Time now) const {
  const Duration since = now - heard;
  return {made.epoch, made.time + since - since / kPartsPerDrift};
}

void HomeClocks::hear(ShardId home, const Moment& made) {
  const Time now = clock_.now();
  const std::optional<Head> head = head_of(home);
  if (!head || head->epoch != made.epoch) {
    std::optional<Reading>& known = of_shards_[home];
    if (precedes(known ? known->at(now) : Moment(), made)) known = {made, now};
    return;
  }
  if (of_heads_.size() > 2 * of_shards_.size()) of_heads_.clear();  // most have left
  Reading& known = of_heads_.try_emplace(clock_owner(*head), Reading{made, now}).first->second;
  if (known.at(now).time < made.time) known = {made, now};
}

Moment HomeClocks::earliest(ShardId home) const {
  const Time now = clock_.now();
  const std::optional<Reading>& reading = of_shards_[home];
  const Moment own = reading ? reading->at(now) : Moment();
  const std::optional<Head> head = head_of(home);
  if (!head) return own;
  const auto known = of_heads_.find(clock_owner(*head));
  if (known == of_heads_.end()) return own;
  return std::max(own, Moment{head->epoch, known->second.at(now).time}, precedes);
}

}  // namespace keyspan::sysv
