#include "links/aggregation.h"

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr Duration kBundleFor = 1ms;
constexpr Duration kAdviceLasts = 1s;

}  // namespace

void Aggregation::take_advice(Peer& peer, const Advice& advice) {
  if (peer.aggregator == kNoNode && advice.aggregator == kNoNode) return;
  const Time now = clock_.now();
  peer.aggregator =
      now < peer.aggregator_shunned_until || advice.aggregator == self_ ? kNoNode : advice.aggregator;
  peer.aggregator_until = now + kAdviceLasts;
}

Peer* Aggregation::aggregator_for(const Peer& peer, Time now) {
  if (peer.aggregator == kNoNode || now >= peer.aggregator_until) return nullptr;
  Peer* aggregator = map_.find(peer.aggregator) == nullptr ? nullptr : peers_.find_or_add(peer.aggregator);
  return aggregator != nullptr && peers_.may_pass_on(*aggregator) ? aggregator : nullptr;
}

// After a pause a parcel goes on at once, since it may be a barrier's last arrival.
void Aggregation::bundle(Peer& peer, Parcel parcel) {
  if (std::exchange(parcel.route, Parcel::Route::PassedOn) == Parcel::Route::PassedOn ||
      parcel.piece.bytes.size() > Flight::kPiece)
    return;
  KS_PROBE("links: a parcel went through an aggregator");
  const size_t size = encode(parcel, Format::Compact).size();
  if (peer.bundled + size > kBundleRoom) send_bundle(peer);
  if (peer.bundle.empty()) {
    peer.bundle_until = std::max(clock_.now(), peer.bundle_sent_at + kBundleFor);
    bundles_.emplace(peer.bundle_until, peer.id);
  }
  ++parcels_bundled_;
  peer.bundled += size;
  peer.bundle.push_back(std::move(parcel));
}

void Aggregation::send_due_bundles(Time now) {
  for (; !bundles_.empty() && bundles_.top().first <= now; bundles_.pop()) {
    Peer* found = peers_.find(bundles_.top().second);
    if (found != nullptr && found->met && found->bundle_until <= now) send_bundle(*found);
  }
}

void Aggregation::send_bundle(Peer& peer) {
  const Address* address = peers_.address_of(peer.id);
  if (peer.bundle.empty()) return;
  if (address != nullptr)
    network_.send_datagram(*address, Topic::Parcels, encode(peer.bundle, Format::Compact));
  peer.bundle_sent_at = clock_.now();
  peer.bundle.clear();
  peer.bundled = 0;
}

}  // namespace keyspan::links
