#include "pages/directory/last_effects.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMostIncarnations = 4096;

}  // namespace

void LastEffects::add(Incarnation writer, std::optional<SpaceTag> space, Time time) {
  Times& times = times_[writer];
  if (space && std::exchange(times.space, *space) != *space)
    times.elsewhere = std::max(times.elsewhere, std::exchange(times.in_space, Time::min()));
  Time& last = space ? times.in_space : times.elsewhere;
  last = std::max(last, time);
  if (times_.size() <= kMostIncarnations) return;
  forgotten_ = std::max(forgotten_, times_.begin()->first);
  times_.erase(times_.begin());
}

Time LastEffects::in(Incarnation writer, SpaceTag space) const {
  if (writer <= forgotten_) return kNever;
  const auto found = times_.find(writer);
  if (found == times_.end()) return Time::min();
  const Times& times = found->second;
  return std::max(times.elsewhere, times.space == space ? times.in_space : Time::min());
}

}  // namespace keyspan::pages
