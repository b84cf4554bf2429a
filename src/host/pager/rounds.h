#pragma once

#include <algorithm>
#include <vector>

namespace keyspan::pager {

// Spreads a visit to each key of a large map over ten sweeps, so that none holds up the event loop.
template <class Key>
class Rounds {
 public:
  // The keys for this sweep. Some may have left the map.
  template <class Map>
  std::vector<Key> next(const Map& map) {
    if (left_.empty()) {
      for (const auto& entry : map) left_.push_back(entry.first);
      share_ = std::max(kLeastShare, left_.size() / kSweeps + 1);
    }
    std::vector<Key> keys(left_.end() - std::min(share_, left_.size()), left_.end());
    left_.resize(left_.size() - keys.size());
    return keys;
  }

 private:
  static constexpr size_t kLeastShare = 32;
  static constexpr size_t kSweeps = 10;

  std::vector<Key> left_;
  size_t share_ = 0;
};

}  // namespace keyspan::pager
