#include "links/fan_out.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr size_t kLargestGroup = 16;  // addressees

}  // namespace

// Ids decide where a group starts, so a wave to nearly the same nodes uses pairs that have met already.
void FanOut::send(Time now) {
  if (parcels_.empty()) return;
  const bool is_wave = parcels_.size() >= kFewest || KS_BAD_LUCK("links: a few parcels fan out");
  if (is_wave) std::ranges::stable_sort(parcels_, {}, &Parcel::to);
  Group group;
  for (Parcel& parcel : parcels_) {
    Peer& peer = peers_.at(parcel.to);
    if (!is_wave || now < peer.fan_out_shunned_until || !peers_.may_pass_on(peer)) {
      Bundle alone;
      alone.push_back(std::move(parcel));
      send(peer.id, alone);
      continue;
    }
    if (std::exchange(group.last, peer.id) != peer.id &&
        (group.first == kNoNode || peer.id % kLargestGroup == 0 || ++group.others == kLargestGroup)) {
      send(group);
      group = {.first = peer.id, .last = peer.id};
    }
    if (peer.id != group.first) {
      parcel.route = Parcel::Route::FansOut;
      peer.fanned_out_at = now;
    }
    const size_t size = encode(parcel, Format::Compact).size();
    if (group.bytes + size > kBundleRoom) send(group);
    group.bytes += size;
    group.bundle.push_back(std::move(parcel));
  }
  send(group);
  parcels_.clear();
}

void FanOut::send(Group& group) {
  if (!group.bundle.empty()) send(group.first, group.bundle);
  group.bundle.clear();
  group.bytes = 0;
}

void FanOut::send(NodeId to, const Bundle& bundle) {
  if (const Address* address = peers_.address_of(to))
    network_.send_datagram(*address, Topic::Parcels, encode(bundle, Format::Compact));
}

}  // namespace keyspan::links
