#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "model/machine.h"

namespace keyspan::pages {

// When each incarnation last did something that a shard has kept, by its own clock, and in which key space.
// That outlasts its expulsion, since its lost pages may be restored at any time.
class LastEffects {
 public:
  // An effect whose key space is not known counts in all.
  void add(Incarnation writer, std::optional<SpaceTag> space, Time time);
  Time in(Incarnation writer, SpaceTag space) const;

  KS_FIELDS(times_, forgotten_)

 private:
  // Only the latest key space is told apart, so ended jobs leave nothing behind.
  struct Times {
    SpaceTag space = 0;
    Time in_space = Time::min();
    Time elsewhere = Time::min();

    KS_FIELDS(space, in_space, elsewhere)
  };

  absl::btree_map<Incarnation, Times> times_;
  Incarnation forgotten_ = kNoIncarnation;  // those up to this one may have had any effect
};

}  // namespace keyspan::pages
