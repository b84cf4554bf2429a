#include "pages/hot/recent_changes.h"

#include <cstring>

namespace keyspan::pages {
namespace {

constexpr size_t kMostChanges = 32;
static_assert(x86::Grains().size() <= 256);

}  // namespace

void RecentChanges::add(std::span<const char, kPageSize> before, std::span<const char, kPageSize> after,
                        const Moment& now) {
  if (now.epoch != start_.epoch) *this = RecentChanges(now);
  if (changes_.size() == kMostChanges) {
    start_.time = changes_.front().time;
    changes_.erase(changes_.begin());
  }
  Change& change = changes_.emplace_back(Change{now.time});
  for (size_t place = 0; place < kPageSize; place += x86::kGrain) {
    if (std::memcmp(&before[place], &after[place], x86::kGrain) != 0)
      change.grains.push_back(place / x86::kGrain);
  }
}

x86::Grains RecentChanges::since(const Moment& then) const {
  x86::Grains changed;
  if (then.epoch != start_.epoch || then.time <= start_.time) return changed.set();
  for (const Change& change : changes_) {
    if (change.time < then.time) continue;
    for (const uint8_t grain : change.grains) changed.set(grain);
  }
  return changed;
}

}  // namespace keyspan::pages
