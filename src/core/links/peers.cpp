#include "links/peers.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "model/pace.h"

namespace keyspan::links {
namespace {

constexpr Duration kAlarmGrain = 20ms;  // so that many peers' alarms share a wake-up
constexpr Duration kShunFor = 5s;

}  // namespace

Offset Channel::report() {
  report_by = paused_at = kNever;
  return reported = in.received();
}

std::array<Span, kLaneIndices> Peer::report() {
  owed_receipt = false;
  std::array<Span, kLaneIndices> missing{};
  for (Lane lane : kLanes) {
    Channel& channel = channels[index(lane)];
    missing[index(lane)] = {channel.report(), channel.in.missing().end};
  }
  return missing;
}

void Peer::shun_detours(Time now) {
  if (std::exchange(aggregator, kNoNode) == kNoNode && !fanned_out_at) return;
  KS_PROBE("links: a detour was shunned");
  fanned_out_at.reset();
  direct_until = now + kShunFor;
}

// The more nodes, the rarer the traffic between any two, and the longer a receipt must wait for a piece to
// ride on.
Duration Peers::paced(Duration time) const { return keyspan::paced(time, map_); }

Peer* Peers::find(NodeId id) {
  const auto found = peers_.find(id);
  return found == peers_.end() ? nullptr : &found->second;
}

// A peer may be newer than this node's map, so only those seen to leave it are refused.
Peer* Peers::find_or_add(NodeId id) {
  if (Peer* found = find(id)) return found;
  return departed_.contains(id) ? nullptr : &(peers_[id] = {.id = id});
}

void Peers::remove(NodeId id) {
  departed_.insert(id);
  // Connections to a dead agent sit in back-off, and would stall the next one at its address.
  if (auto peer = peers_.extract(id); peer && peer.mapped().address) {
    for (Lane lane : kLanes) network_.disconnect(*peer.mapped().address, lane);
  }
}

const Address* Peers::address_of(NodeId id) const {
  const Member* member = map_.find(id);
  return member == nullptr ? nullptr : &member->address;
}

const Address* Peers::next_hop(const Peer& peer) const {
  return address_of(peer.relay == kNoNode ? peer.id : peer.relay);
}

void Peers::send_ping(const Ping& ping) {
  const Address* hop = address_of(ping.relay == kNoNode || ping.relay == self_ ? ping.to : ping.relay);
  if (hop != nullptr) network_.send_datagram(*hop, Topic::Links, encode(ping));
}

void Peers::send_bundle(Peer& hop, const Bundle& bundle, Time now) {
  const Address* address = address_of(hop.id);
  if (address == nullptr) return;
  hop.data_packet_sent_at = now;
  network_.send_datagram(*address, Topic::DataPackets, encode(bundle, Format::Compact));
}

void Peers::mark_dirty(Peer& peer, Lane lane) {
  if (!std::exchange(peer.channels[index(lane)].dirty, true)) dirty_.emplace_back(peer.id, lane);
}

void Peers::mark_unsent(Peer& peer) {
  for (Lane lane : kLanes) {
    if (peer.channels[index(lane)].out.unsent() > 0) mark_dirty(peer, lane);
  }
}

// An alarm is never put off or cancelled, which would cost something for every packet. It rings for nothing.
void Peers::set_alarm(Peer& peer, Time time) {
  if (time == kNever || time + kAlarmGrain > peer.alarm) return;
  peer.alarm = time + (kAlarmGrain - time.time_since_epoch() % kAlarmGrain);
  alarms_.emplace(peer.alarm, peer.id);
}

Peer* Peers::take_alarm(Time now) {
  while (next_alarm() <= now) {
    const auto [time, id] = alarms_.top();
    alarms_.pop();
    if (Peer* peer = find(id); peer != nullptr && peer->alarm == time) {
      peer->alarm = kNever;
      return peer;
    }
  }
  return nullptr;
}

}  // namespace keyspan::links
