#include "links/fan_out.h"

#include <cmath>

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr Duration kPacketTime = 50us;  // to send one, on a small virtual machine
constexpr size_t kFewestStreams = 24;

constexpr Duration kLongestDetour = 10ms;

}  // namespace

void FanOut::begin(size_t streams, const RoundTrips& round_trips) {
  const bool outlasts_a_hop = 2 * kPacketTime * static_cast<int64_t>(streams) > round_trips.usual();
  if (streams >= kFewestStreams && round_trips.is_slow() && outlasts_a_hop) {
    width_ = static_cast<size_t>(std::sqrt(streams));
  } else if (streams > 1 && KS_BAD_LUCK("links: a few data packets fan out")) {
    width_ = streams;
  }
}

void FanOut::end(Time now) {
  send(now);
  width_ = 0;
}

bool FanOut::take(Peer& peer, DataPacket& data_packet, Time now) {
  if (width_ == 0 || peer.busy || peer.share.heavy || now < peer.direct_until) return false;
  const Member* member = map_.find(peer.id);
  if (member == nullptr || member->suspected || !peer.has_direct_path()) return false;
  const size_t size = encode(data_packet, Format::Compact).size();
  if (size > kBundleRoom / 2) return false;
  if (bundled_ + size > kBundleRoom || bundle_.size() == width_) send(now);
  peer.fanned_out_at = now;
  bundled_ += size;
  bundle_.push_back(std::move(data_packet));
  return true;
}

bool FanOut::may_be_overtaken(const Peer& peer, Time now) {
  return peer.fanned_out_at && now - *peer.fanned_out_at < kLongestDetour;
}

// To the last, which so passes the others on before it opens its own.
void FanOut::send(Time now) {
  if (bundle_.empty()) return;
  const NodeId receiver = bundle_.back().to;
  for (DataPacket& data_packet : bundle_) {
    if (data_packet.to != receiver) data_packet.route = Route::FannedOut;
  }
  peers_.send_bundle(peers_.at(receiver), bundle_, now);
  bundle_.clear();
  bundled_ = 0;
}

bool FanOut::pass_on(const DataPacket& data_packet, Time now) {
  Peer* peer = peers_.find(data_packet.to);
  if (peer == nullptr || !peer->has_direct_path()) return false;
  KS_PROBE("links: a data packet fanned out");
  peers_.send_bundle(*peer, {data_packet}, now);
  return true;
}

}  // namespace keyspan::links
