// The part of Links that sends parcels to a crowded peer through a funnel, and acts as one. Streams still run
// from end to end, so a funnel that fails only loses parcels.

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
  if (peer.funnel == kNoNode && advice.funnel == kNoNode) return;
  const Time now = clock_.now();
  peer.funnel = now < peer.funnel_shunned_until || advice.funnel == self_ ? kNoNode : advice.funnel;
  peer.funnel_until = now + kAdviceLasts;
}

void Links::shun_funnel(Peer& peer, Time now) {
  if (std::exchange(peer.funnel, kNoNode) == kNoNode) return;
  KS_PROBE("links: a funnel was shunned");
  peer.funnel_shunned_until = now + kShunFor;
}

// Null unless the peer has named one that is known to work.
const Address* Links::funnel_for(Peer& peer, Time now) {
  if (peer.funnel == kNoNode || now >= peer.funnel_until) return nullptr;
  const Member* member = map_.find(peer.funnel);
  Peer* funnel = member == nullptr || member->suspected ? nullptr : find_or_add(peer.funnel);
  if (funnel == nullptr || funnel->relay != kNoNode || funnel->unanswered_since != kNever) return nullptr;
  if (funnel->met) return &member->address;
  introduce(*funnel, now);
  return nullptr;
}

void Links::bundle(Parcel parcel) {
  if (std::exchange(parcel.funnelled, true) || parcel.piece.bytes.size() > Flight::kPiece) return;
  const auto found = peers_.find(parcel.to);
  if (found == peers_.end()) return;
  KS_PROBE("links: a parcel went through a funnel");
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
