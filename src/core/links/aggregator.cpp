// The part of Links that sends parcels to a crowded peer through an aggregator, and acts as one. Streams
// still run from end to end, so an aggregator that fails only loses parcels.

#include "base/codec.h"
#include "base/probe.h"
#include "links/links.h"

namespace keyspan::links {
namespace {

constexpr Duration kBundleFor = 1ms;
constexpr Duration kAdviceLasts = 1s;
constexpr Duration kShunFor = 5s;

}  // namespace

void Links::take_advice(Peer& peer, const Advice& advice) {
  if (peer.aggregator == kNoNode && advice.aggregator == kNoNode) return;
  const Time now = clock_.now();
  peer.aggregator =
      now < peer.aggregator_shunned_until || advice.aggregator == self_ ? kNoNode : advice.aggregator;
  peer.aggregator_until = now + kAdviceLasts;
}

void Links::shun_aggregator(Peer& peer, Time now) {
  if (std::exchange(peer.aggregator, kNoNode) == kNoNode) return;
  KS_PROBE("links: an aggregator was shunned");
  peer.aggregator_shunned_until = now + kShunFor;
}

// Null unless the peer has named one that is known to work.
const Address* Links::aggregator_for(Peer& peer, Time now) {
  if (peer.aggregator == kNoNode || now >= peer.aggregator_until) return nullptr;
  const Member* member = map_.find(peer.aggregator);
  Peer* aggregator = member == nullptr || member->suspected ? nullptr : find_or_add(peer.aggregator);
  if (aggregator == nullptr || aggregator->relay != kNoNode || aggregator->unanswered_since != kNever)
    return nullptr;
  if (aggregator->met) return &member->address;
  introduce(*aggregator, now);
  return nullptr;
}

void Links::bundle(Parcel parcel) {
  if (std::exchange(parcel.aggregated, true) || parcel.piece.bytes.size() > Flight::kPiece) return;
  const auto found = peers_.find(parcel.to);
  if (found == peers_.end()) return;
  KS_PROBE("links: a parcel went through an aggregator");
  Peer& peer = found->second;
  const size_t size = encode(parcel, Format::Compact).size();
  if (peer.bundled + size > kBundleRoom) send_bundle(peer);
  if (peer.bundle.empty()) {
    peer.bundle_until = clock_.now() + kBundleFor;
    bundles_.emplace(peer.bundle_until, peer.id);
  }
  peer.bundled += size;
  peer.bundle.push_back(std::move(parcel));
}

void Links::send_due_bundles(Time now) {
  for (; !bundles_.empty() && bundles_.top().first <= now; bundles_.pop()) {
    const auto found = peers_.find(bundles_.top().second);
    if (found != peers_.end() && found->second.bundle_until <= now) send_bundle(found->second);
  }
}

void Links::send_bundle(Peer& peer) {
  const Address* address = address_of(peer.id);
  if (address != nullptr && !peer.bundle.empty())
    network_.send_datagram(*address, Topic::Parcels, encode(peer.bundle, Format::Compact));
  peer.bundle.clear();
  peer.bundled = 0;
}

}  // namespace keyspan::links
