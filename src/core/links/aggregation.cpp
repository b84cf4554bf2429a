#include "links/aggregation.h"

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr Duration kBundleFor = 1ms;
constexpr Duration kAdviceLasts = 1s;

}  // namespace

void Aggregation::take_advice(Peer& peer, const Advice& advice) {
  peer.busy = advice.busy;
  if (peer.aggregator == kNoNode && advice.aggregator == kNoNode) return;
  const Time now = clock_.now();
  peer.aggregator = now < peer.direct_until || advice.aggregator == self_ ? kNoNode : advice.aggregator;
  peer.aggregator_until = now + kAdviceLasts;
}

Peer* Aggregation::aggregator_for(const Peer& peer, Time now) {
  if (peer.aggregator == kNoNode || now >= peer.aggregator_until) return nullptr;
  const Member* member = map_.find(peer.aggregator);
  Peer* aggregator = member == nullptr || member->suspected ? nullptr : peers_.find_or_add(peer.aggregator);
  if (aggregator == nullptr || aggregator->relay != kNoNode || aggregator->unanswered_since != kNever)
    return nullptr;
  return aggregator;
}

void Aggregation::bundle(NodeId hop, DataPacket data_packet) {
  Peer* found = peers_.find(hop);
  if (found == nullptr) return;
  Peer& peer = *found;
  const size_t size = encode(data_packet, Format::Compact).size();
  if (peer.bundled + size > kBundleRoom) send_bundle(peer);
  if (peer.bundle.empty()) {
    peer.bundle_until = clock_.now() + kBundleFor;
    bundles_.emplace(peer.bundle_until, peer.id);
  }
  if (data_packet.route == Route::Aggregated) {
    KS_PROBE("links: a data packet went through an aggregator");
    ++data_packets_bundled_;
  }
  peer.bundled += size;
  peer.bundle.push_back(std::move(data_packet));
}

void Aggregation::send_due_bundles(Time now) {
  for (; !bundles_.empty() && bundles_.top().first <= now; bundles_.pop()) {
    Peer* found = peers_.find(bundles_.top().second);
    if (found != nullptr && found->bundle_until <= now) send_bundle(*found);
  }
}

void Aggregation::send_bundle(Peer& peer) {
  if (!peer.bundle.empty()) peers_.send_bundle(peer, peer.bundle, clock_.now());
  peer.bundle.clear();
  peer.bundled = 0;
}

}  // namespace keyspan::links
