#pragma once

#include <vector>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// What a node knows of its homes' steady clocks. A notice was made before it was heard, so the home's clock
// has since gained at least as much as the node's own. Delays only make these dates earlier, and wall clocks
// play no part.
class HomeClocks {
 public:
  HomeClocks(const Clock& clock, size_t shards) : clock_(clock), readings_(shards) {}

  void hear(ShardId home, const Moment& made) {
    if (precedes(earliest(home), made)) readings_[home] = {made, clock_.now()};
  }

  // The least that the home's clock can read now.
  Moment earliest(ShardId home) const {
    if (!readings_[home]) return {};
    const auto& [made, heard] = *readings_[home];
    const Duration since = clock_.now() - heard;
    return {made.epoch, made.time + since - since / kPartsPerDrift};
  }

 private:
  static constexpr int kPartsPerDrift = 1000;  // NTP slews each of two clocks by up to half of that

  struct Reading {
    Moment made;
    Time heard;
  };

  const Clock& clock_;
  std::vector<std::optional<Reading>> readings_;
};

}  // namespace keyspan::sysv
