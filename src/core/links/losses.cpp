#include "links/losses.h"

#include <algorithm>

namespace keyspan::links {
namespace {

constexpr Duration kLossMemory = 10s;

// With so many lossy paths, the fault is probably in this node's own link, or in the whole network.
constexpr size_t kPathsOfABadLink = 3;

// 2,000 a second, and 100 at once.
constexpr Duration kTailProbeSpacing = 500us;
constexpr Duration kTailProbeBurst = 50ms;

}  // namespace

void Losses::note(NodeId peer, Time now) {
  absl::erase_if(lossy_until_, [&](const auto& path) { return path.second <= now; });
  lossy_until_[peer] = now + kLossMemory;
  if (lossy_until_.size() >= kPathsOfABadLink) all_lossy_until_ = now + kLossMemory;
}

bool Losses::is_lossy(NodeId peer, Time now) const {
  const auto path = lossy_until_.find(peer);
  return now < all_lossy_until_ || (path != lossy_until_.end() && now < path->second);
}

bool Losses::take_probe(Time now) {
  if (rest_until_ > now + kTailProbeBurst) return false;
  rest_until_ = std::max(rest_until_, now) + kTailProbeSpacing;
  return true;
}

}  // namespace keyspan::links
