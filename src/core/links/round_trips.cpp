#include "links/round_trips.h"

#include <utility>

namespace keyspan::links {
namespace {

constexpr int kPeersPerNeighbour = 16;
constexpr uint64_t kBatch = 12;

}  // namespace

void RoundTrips::add(NodeId peer, Duration time) {
  Least& least = peers_[peer];
  least.this_batch = std::min(least.this_batch, time);
  if (++least.count % kBatch == 0) least.last_batch = std::exchange(least.this_batch, Duration::max());
  if (least.count > 1) {
    if (time >= least.ever) return;
    sorted_.erase(sorted_.find(least.ever));
  }
  sorted_.insert(least.ever = time);
  usual_ = *std::next(sorted_.begin(), std::ssize(sorted_) / kPeersPerNeighbour);
}

void RoundTrips::forget(NodeId peer) {
  if (const auto known = peers_.extract(peer)) sorted_.erase(sorted_.find(known.mapped().ever));
}

std::optional<Duration> RoundTrips::recent(NodeId peer) const {
  const auto known = peers_.find(peer);
  if (known == peers_.end()) return std::nullopt;
  return std::min(known->second.last_batch, known->second.this_batch);
}

}  // namespace keyspan::links
