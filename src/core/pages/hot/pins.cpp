#include "pages/hot/pins.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr int kTripsOfARecall = 2;  // with its wait for the reader's dwell time
constexpr int kTripsWorthCopies = 4;
constexpr int kMostTripsLost = 8;  // remembered, or a few loads in a row would start copies that do not pay
constexpr unsigned kCopies = 64;

}  // namespace

PageSet Pins::in(const ExtentId& extent) const {
  PageSet pages;
  for (auto next = pins_.lower_bound({extent.segment, extent.first_page()});
       next != pins_.end() && ExtentId::of(next->first.first, next->first.second) == extent; ++next)
    pages |= PageSet::of(place_of(next->first.second));
  return pages;
}

// With copies, each change needs a recall. A visit that stores ends the node's own copy too.
void Pins::on_result(const Fault& fault, const RemoteExecResult& result, Time now) {
  if (!result.pinned) return void(pins_.erase({fault.segment, fault.page}));
  confirm(fault, now);
  Pin& pin = pins_.at({fault.segment, fault.page});
  const bool had_stored = std::exchange(pin.stored, result.effect.stored);
  if (pin.stored || result.contended || result.waiting_since || result.awaited) {
    pin.trips_to_gain = std::max(pin.trips_to_gain - kTripsOfARecall, -kMostTripsLost);
  } else if (!had_stored && ++pin.trips_to_gain == kTripsWorthCopies) {
    pin.trips_to_gain = 0;
    pin.copies_left = kCopies;
  }
}

PageSet Pins::copied(const ExtentId& extent, const PageSet& pages) const {
  return pages.where([&](unsigned place) {
    return pins_.at({extent.segment, extent.first_page() + place}).copies_left > 0;
  });
}

bool Pins::take_copy(const Fault& fault) {
  Pin& pin = pins_.at({fault.segment, fault.page});
  if (fault.access == Access::Write || pin.copies_left == 0) return false;
  KS_PROBE("pages: a pinned page is copied for its loads");
  --pin.copies_left;
  return true;
}

void Pins::forget_before(Time time) {
  absl::erase_if(pins_, [&](const auto& entry) { return entry.second.confirmed < time; });
}

}  // namespace keyspan::pages
