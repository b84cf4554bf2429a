#include "links/links.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

// Most acknowledgements find a piece to ride on before these times. While parcels keep coming, each one
// shows whether the last was lost, so they need a receipt only when they pause.
constexpr Duration kReportFrameAfter = 250ms;
constexpr Duration kReportPauseOf = 120ms;      // to beat their time-out
constexpr Duration kReportParcelAfter = 380ms;  // to beat a probe
constexpr Offset kReportFramesAbove = OutStream::kWindow / 8;
constexpr Offset kReportParcelsAbove = Flight::kWindow / 4;
constexpr Duration kReportGapEvery = 10ms;
constexpr Duration kAlarmGrain = 20ms;  // so that many peers' alarms share a wake-up
constexpr Duration kMeasureEvery = 100ms;
constexpr Duration kSlowNetwork = 500us;  // a round trip
constexpr int kUngathered = 3;  // a burst this long leaves at once: a lock's claim, release and next take

constexpr int64_t kNodesPerPace = 200;

static_assert(Parcel::kOverhead + Flight::kPiece <= kBundleRoom);

// A busy shard's head would send its tail a packet for every call, and packets are what limits both. Where
// the round trip is long, a small part of it spent on gathering them is cheap.
Duration gathering_time(Duration round_trip) {
  return round_trip < 200us ? 0ns : std::min<Duration>(round_trip / 4, 400us);
}

// A page is quicker in one write to a connection than in four datagrams.
bool is_small(const OutStream& out, Lane lane) {
  return out.unsent() <= (lane == Lane::Calls ? Flight::kBurst : 3 * Flight::kPiece);
}

}  // namespace

Links::Links(NodeId self, const ClusterMap& map, const Clock& clock, Network& network, Listener& listener,
             uint64_t seed)
    : self_(self), map_(map), clock_(clock), network_(network), listener_(listener), random_(seed) {}

// The more nodes, the rarer the traffic between any two, and the longer a receipt must wait for a piece to
// ride on. And a node that is slow is then asked again by all the others at once.
Duration Links::paced(Duration time) const {
  return time * std::max<int64_t>(std::ssize(map_.members), kNodesPerPace) / kNodesPerPace;
}

// A peer may be newer than this node's map, so only those seen to leave it are refused.
Links::Peer* Links::find_or_add(NodeId id) {
  if (auto found = peers_.find(id); found != peers_.end()) return &found->second;
  return departed_.contains(id) ? nullptr : &(peers_[id] = {.id = id});
}

const Address* Links::address_of(NodeId id) const {
  const Member* member = map_.find(id);
  return member == nullptr ? nullptr : &member->address;
}

const Address* Links::next_hop(const Peer& peer) const {
  return address_of(peer.relay == kNoNode ? peer.id : peer.relay);
}

void Links::send(NodeId to, Lane lane, const Bytes& message) {
  Peer* peer = find_or_add(to);
  if (peer == nullptr) return;
  Channel& channel = peer->channels[index(lane)];
  if (channel.out.all_acknowledged()) channel.moved_at = clock_.now();
  channel.out.write(message);
  mark_dirty(*peer, lane);
  watch(*peer);
}

void Links::mark_dirty(Peer& peer, Lane lane) {
  if (!std::exchange(peer.channels[index(lane)].dirty, true)) dirty_.emplace_back(peer.id, lane);
}

void Links::flush() {
  if (!needs_flush()) return;
  const Time now = clock_.now();
  for (const auto& [id, lane] : dirty_) {
    const auto found = peers_.find(id);
    if (found == peers_.end()) continue;
    Peer& peer = found->second;
    if (gather(peer, lane, now)) continue;
    peer.channels[index(lane)].dirty = false;
    transmit(peer, lane, now);
  }
  dirty_.clear();
  for (NodeId id : std::exchange(owed_receipt_, {})) {
    const auto found = peers_.find(id);
    if (found != peers_.end() && found->second.owed_receipt) send_receipt(found->second);
  }
}

// True if the lane is to wait for more, because several left a moment ago.
bool Links::gather(Peer& peer, Lane lane, Time now) {
  Channel& channel = peer.channels[index(lane)];
  if (channel.out.unsent() == 0 || !is_small(channel.out, lane)) return false;
  if (now >= channel.gather_until) {
    const Duration gap = gathering_time(least_round_trip_.value_or(0ns));
    channel.gather_until = std::max(channel.gather_until, now - (kUngathered - 1) * gap) + gap;
    return false;
  }
  channel.gathered = true;
  gathering_.emplace(channel.gather_until, std::pair(peer.id, lane));
  // The round trips seen so far may all have been those of a busy start.
  measure(peer, now);
  return true;
}

void Links::measure(Peer& peer, Time now) {
  if (now - measured_at_ < kMeasureEvery) return;
  measured_at_ = now;
  send_ping({self_, peer.id, kNoNode, Ping::Kind::Question, now});
}

void Links::transmit(Peer& peer, Lane lane, Time now) {
  Channel& channel = peer.channels[index(lane)];
  const bool gathered = std::exchange(channel.gathered, false);
  const Address* hop = next_hop(peer);
  if (hop == nullptr || channel.broken || channel.out.unsent() == 0) return;
  if (!peer.met && peer.relay == kNoNode) introduce(peer, now);  // also for frames, since it tests the path
  if (peer.relay != kNoNode || !is_small(channel.out, lane) || !channel.flight.admits(channel.out, now) ||
      KS_BAD_LUCK("links: a small piece takes the connection")) {
    return send_frames(peer, lane, *hop);
  }
  if (!peer.met) return;
  const Address* aggregator = lane == Lane::Calls ? aggregator_for(peer, now) : nullptr;
  while (std::optional<Piece> piece = channel.out.take(Flight::kPiece)) {
    channel.flight.on_sent({piece->offset, piece->offset + piece->bytes.size()}, now,
                           paced(Flight::kTimeOut));
    send_parcel(peer, lane, std::move(*piece), false, aggregator);
    // On so busy a stream, more will soon come to fill the last parcel.
    if (gathered && channel.out.unsent() < Flight::kPiece && gather(peer, lane, now)) {
      channel.dirty = true;
      break;
    }
  }
  set_alarm(peer, channel.flight.time_out());
}

void Links::send_frames(Peer& peer, Lane lane, const Address& hop) {
  Channel& channel = peer.channels[index(lane)];
  if (peer.relay == kNoNode) {
    peer.address = hop;
  } else {
    note_sharing(peer.relay, lane);
  }
  while (std::optional<Piece> piece = channel.out.take()) {
    channel.framed = piece->offset + piece->bytes.size();
    const bool doubts = std::exchange(channel.doubts_relay, false);
    network_.send(hop, lane,
                  encode(Frame{self_, peer.id, peer.relay, report(channel), doubts, std::move(*piece)}));
  }
}

// What is sent again takes the direct path.
void Links::send_parcel(Peer& peer, Lane lane, Piece piece, bool wants_receipt, const Address* aggregator) {
  const Address* address = aggregator != nullptr ? aggregator : address_of(peer.id);
  if (address == nullptr) return;
  const Time now = clock_.now();
  crowding_.on_parcel(now);
  Bundle alone;
  alone.push_back({self_, peer.id, lane, report(peer.channels[index(lane)]), wants_receipt, false,
                   crowding_.advice(peer.id, peer.share, now), std::move(piece)});
  network_.send_datagram(*address, Topic::Parcels, encode(alone, Format::Compact));
}

// The receipt for the last parcel tells of the next gap.
void Links::send_again(Peer& peer, Lane lane, Span span) {
  while (span.begin < span.end) {
    const Span next{span.begin, std::min(span.end, span.begin + Flight::kPiece)};
    send_parcel(peer, lane, peer.channels[index(lane)].out.again(next), next.end == span.end, nullptr);
    span.begin = next.end;
  }
}

// A question and its answer give both ends the key for parcels. Once the path is probed, the probes ask.
void Links::introduce(Peer& peer, Time now) {
  if (peer.unanswered_since != kNever) return;
  if (now >= peer.introduce_again_at) {
    peer.introduce_again_at = now + paced(Flight::kTimeOut);
    send_ping({self_, peer.id, kNoNode, Ping::Kind::Question, now});
    expect_reply(peer, now);
  }
  set_alarm(peer, peer.introduce_again_at);
}

void Links::on_met(Peer& peer, const Ping& ping) {
  if (ping.kind == Ping::Kind::Answer && ping.asked_at > Time()) {
    least_round_trip_ = std::min(least_round_trip_.value_or(Duration::max()), clock_.now() - ping.asked_at);
    crowding_.allow(*least_round_trip_ >= kSlowNetwork);
  }
  if (!least_round_trip_) measure(peer, clock_.now());
  if (!std::exchange(peer.met, true)) mark_unsent(peer);
}

void Links::mark_unsent(Peer& peer) {
  for (Lane lane : kLanes) {
    if (peer.channels[index(lane)].out.unsent() > 0) mark_dirty(peer, lane);
  }
}

void Links::on_frame(const Address& /*from*/, Lane lane, Bytes bytes) {
  std::optional<Frame> frame = decode<Frame>(bytes);
  if (!frame) return;
  if (frame->relay == self_) {
    const Address* to = address_of(frame->to);
    if (to == nullptr) return;
    if (frame->reconnect) {
      KS_PROBE("links: a relay was asked to reconnect");
      reconnect(*to, lane);
    }
    note_sharing(frame->to, lane);
    return network_.send(*to, lane, std::move(bytes));
  }
  Peer* peer = frame->to == self_ ? find_or_add(frame->from) : nullptr;
  if (peer == nullptr) return;
  if (frame->piece.bytes.empty()) return send_ping({self_, peer->id, kNoNode, Ping::Kind::Connected});

  Channel& channel = peer->channels[index(lane)];
  if (!accept(*peer, lane, frame->received, std::move(frame->piece), kReportFramesAbove)) return;
  channel.report_by = std::min(channel.report_by, clock_.now() + paced(kReportFrameAfter));
  set_alarm(*peer, channel.report_by);
}

void Links::on_datagram(const Address& from, Topic topic, const Bytes& datagram) {
  if (topic == Topic::Parcels) {
    if (std::optional<Bundle> parcels = decode<Bundle>(datagram, Format::Compact)) {
      for (Parcel& parcel : *parcels) on_parcel(std::move(parcel));
    }
  } else if (const std::optional<Ping> ping = decode<Ping>(datagram)) {
    on_ping(from, *ping);
  }
}

void Links::on_parcel(Parcel parcel) {
  if (parcel.to != self_) return bundle(std::move(parcel));
  if (std::ranges::count(kLanes, parcel.lane) == 0) return;
  Peer* peer = find_or_add(parcel.from);
  if (peer == nullptr) return;
  const Time now = clock_.now();
  crowding_.on_parcel(now);
  if (parcel.lane == Lane::Calls) crowding_.on_calls(peer->share);
  if (!parcel.aggregated) crowding_.on_heard(peer->id, peer->share, parcel.advice, now);
  take_advice(*peer, parcel.advice);

  Channel& channel = peer->channels[index(parcel.lane)];
  if (parcel.wants_receipt) owe_receipt(*peer);
  if (!accept(*peer, parcel.lane, parcel.received, std::move(parcel.piece), kReportParcelsAbove)) return;
  channel.report_by = std::min(channel.report_by, now + paced(kReportParcelAfter));
  channel.paused_at = now + paced(kReportPauseOf);
  set_alarm(*peer, channel.report_time());
}

// True if a receipt is owed, but not at once.
bool Links::accept(Peer& peer, Lane lane, Offset received, Piece piece, Offset report_above) {
  acknowledge(peer, lane, received);
  Channel& channel = peer.channels[index(lane)];
  if (piece.offset > channel.in.received()) note_gap(peer, channel);
  channel.in.accept(std::move(piece),
                    [&](Bytes message) { listener_.on_message(peer.id, std::move(message)); });
  const Offset unreported = channel.in.received() - channel.reported;
  if (unreported == 0) return false;
  if (unreported < report_above && !KS_BAD_LUCK("links: an early acknowledgement")) return true;
  owe_receipt(peer);
  return false;
}

// A gap that stays open is reported again, since the report or its answer may have been lost.
void Links::note_gap(Peer& peer, Channel& channel) {
  const Time now = clock_.now();
  if (channel.gap == channel.in.received() && now - channel.gap_reported_at < kReportGapEvery) return;
  channel.gap = channel.in.received();
  channel.gap_reported_at = now;
  owe_receipt(peer);
}

void Links::acknowledge(Peer& peer, Lane lane, Offset received) {
  Channel& channel = peer.channels[index(lane)];
  if (!channel.out.acknowledge(received)) return;
  channel.moved_at = clock_.now();
  channel.patience = {};
  peer.unreachable_at = kNever;
  peer.search.reset();
  channel.flight.on_progress(received);
  set_alarm(peer, channel.flight.time_out());
  if (channel.out.unsent() > 0) mark_dirty(peer, lane);
}

void Links::on_report(Peer& peer, Lane lane, Span missing) {
  acknowledge(peer, lane, missing.begin);
  if (missing.end == missing.begin) return;
  if (const std::optional<Span> lost = peer.channels[index(lane)].flight.on_gap(missing, clock_.now()))
    send_again(peer, lane, *lost);
}

// For the peer to be told. If that is lost, the peer will ask.
Offset Links::report(Channel& channel) {
  channel.report_by = channel.paused_at = kNever;
  return channel.reported = channel.in.received();
}

std::array<Span, kLaneCount> Links::report(Peer& peer) {
  peer.owed_receipt = false;
  std::array<Span, kLaneCount> missing{};
  for (Lane lane : kLanes) {
    Channel& channel = peer.channels[index(lane)];
    missing[index(lane)] = {report(channel), channel.in.missing().end};
  }
  return missing;
}

// At the next flush(), by when a gap may have closed by itself.
void Links::owe_receipt(Peer& peer) {
  if (!std::exchange(peer.owed_receipt, true)) owed_receipt_.push_back(peer.id);
}

// Not by TCP: if the path is down, that would put a connection in back-off with nobody watching it.
void Links::send_receipt(Peer& peer) {
  send_ping({self_,
             peer.id,
             peer.relay,
             Ping::Kind::Receipt,
             {},
             report(peer),
             crowding_.advice(peer.id, peer.share, clock_.now())});
}

void Links::on_map(const MapChange& change) {
  for (NodeId id : change.members) {
    if (map_.find(id) == nullptr) {
      departed_.insert(id);
      watched_.erase(id);
      // Connections to a dead agent sit in back-off, and would stall the next one at its address.
      if (auto peer = peers_.extract(id); peer && peer.mapped().address) {
        for (Lane lane : kLanes) network_.disconnect(*peer.mapped().address, lane);
      }
    } else if (auto found = peers_.find(id); found != peers_.end()) {
      for (Lane lane : kLanes) mark_dirty(found->second, lane);  // its address may be news
    }
  }
}

Time Links::next_deadline() const {
  return std::min({next_check_, alarms_.empty() ? kNever : alarms_.top().first,
                   gathering_.empty() ? kNever : gathering_.top().first,
                   bundles_.empty() ? kNever : bundles_.top().first});
}

void Links::tick() {
  const Time now = clock_.now();
  for (; !gathering_.empty() && gathering_.top().first <= now; gathering_.pop())
    dirty_.push_back(gathering_.top().second);
  send_due_bundles(now);
  while (!alarms_.empty() && alarms_.top().first <= now) {
    const auto [time, id] = alarms_.top();
    alarms_.pop();
    const auto found = peers_.find(id);
    if (found != peers_.end() && found->second.alarm == time) on_alarm(found->second, now);
  }
  if (now >= next_check_) check_paths(now);
}

// An alarm is never put off or cancelled, which would cost something for every packet. It rings for nothing.
void Links::set_alarm(Peer& peer, Time time) {
  if (time == kNever || time + kAlarmGrain > peer.alarm) return;
  peer.alarm = time + (kAlarmGrain - time.time_since_epoch() % kAlarmGrain);
  alarms_.emplace(peer.alarm, peer.id);
}

void Links::on_alarm(Peer& peer, Time now) {
  peer.alarm = kNever;
  if (!peer.met) mark_unsent(peer);
  for (Lane lane : kLanes) {
    Channel& channel = peer.channels[index(lane)];
    if (channel.flight.time_out() <= now) {
      if (lane == Lane::Calls) shun_aggregator(peer, now);
      send_again(peer, lane, channel.flight.on_time_out(now));
      expect_reply(peer, now);
    }
    if (channel.report_time() <= now) send_receipt(peer);
  }
  if (peer.search && peer.search->next <= now) scout(peer, now);
  if (peer.search) set_alarm(peer, peer.search->next);
  for (const Channel& channel : peer.channels)
    set_alarm(peer, std::min(channel.flight.time_out(), channel.report_time()));
}

}  // namespace keyspan::links
