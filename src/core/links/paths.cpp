#include "links/paths.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr Duration kCheckEvery = 100ms;
constexpr Duration kProbeAfter = 500ms;
constexpr Duration kSilence = 350ms;  // pings unanswered for this long mean that the path is down
constexpr Duration kSlowProbe = 1s;   // for expelled peers, and for the direct path while relaying
// When many peers stall at once, the likely cause is a busy network, or this node. More pings would not help.
constexpr Duration kProbeSpacing = 1ms;  // for each stalled peer
constexpr size_t kMostRelayTrials = 24;  // in one round of probes
constexpr Duration kFirstPatience = 2s;
constexpr Duration kLastPatience = 16s;
// A new connection takes this many round trips to deliver a whole piece, which counts on a slow path.
constexpr int kRoundTripsToProgress = 8;
constexpr Duration kLongestRoundTrip = 750ms;  // that is allowed for
constexpr Duration kUnreachableAfter = 10s;
constexpr int kConnectionsToRelay = 4;  // two direct tries, then both halves of the way round
// With more peers stalled than this, connections are probably slow, not blocked, and relays would add to
// them.
constexpr size_t kMostBlockedPeers = 8;
constexpr Duration kKnockEvery = 2s;
constexpr Duration kRetestEvery = 1500ms;

}  // namespace

void Paths::watch(Peer& peer) {
  if (std::exchange(peer.watched, true)) return;
  watched_.insert(peer.id);
  if (next_check_ == kNever) next_check_ = clock_.now() + peers_.paced(kCheckEvery);
}

// Another stream's frames may put the connection to `hop` in back-off while its own stream is idle.
void Paths::note_sharing(NodeId hop, Lane lane) {
  if (Peer* peer = peers_.find_or_add(hop)) peer->channels[index(lane)].suspect = true;
}

void Paths::on_connection_lost(const Address& address, Lane lane) {
  for (NodeId id : watched_) {
    Peer& peer = peers_.at(id);
    Channel& channel = peer.channels[index(lane)];
    const Address* hop = peers_.next_hop(peer);
    if (hop == nullptr || *hop != address || channel.out.acknowledged() >= channel.framed) continue;
    channel.broken = true;
    probe(peer, clock_.now());
  }
}

void Paths::check_all(Time now) {
  // A cut that came and went while this node was stalled has cost it no ping.
  const bool overslept = now - next_check_ >= peers_.paced(kSilence);
  stalled_before_ = std::exchange(stalled_, 0);
  for (auto id = watched_.begin(); id != watched_.end();) {
    Peer& peer = peers_.at(*id);
    for (Channel& channel : peer.channels) channel.suspect |= overslept;
    peer.watched = check(peer, now);
    id = peer.watched ? std::next(id) : watched_.erase(id);
  }
  next_check_ = watched_.empty() ? kNever : now + peers_.paced(kCheckEvery);
}

bool Paths::is_silent(const Peer& peer, Time now) const {
  return peer.unanswered_since <= now - peers_.paced(kSilence);
}

// False once the peer needs no more watching.
bool Paths::check(Peer& peer, Time now) {
  bool busy = false;
  // Only an answer ends a silence, since only then are the connections renewed.
  bool stalled = is_silent(peer, now) || peer.trickles();
  const bool retrying = peer.is_retrying();
  for (Lane lane : kLanes) {
    Channel& channel = peer.channels[index(lane)];
    const bool waiting = !channel.out.all_acknowledged();
    busy |= waiting;
    stalled |=
        channel.broken || channel.stale || (waiting && now - channel.moved_at >= peers_.paced(kProbeAfter));
  }
  peer.seeks_relay &= retrying;
  peer.is_cut = peer.direct_unanswered_since <= now - peers_.paced(kSilence) - peer.slack;
  if (now >= peer.knock_at) knock(peer, now);
  if (peer.trickles() && !is_silent(peer, now)) retest(peer, now);
  if (stalled) {
    ++stalled_;
    peer.shun_detours(now);
    probe(peer, now);
  } else {
    peer.unanswered_since = kNever;
    if (!retrying) peer.unreachable_at = kNever;
  }
  if (peer.relay != kNoNode && !stalled && now - peer.pinged_at >= peers_.paced(kSlowProbe))
    ask_directly(peer, now);
  return busy || stalled || peer.relay != kNoNode;
}

void Paths::ask_directly(Peer& peer, Time now) {
  peer.pinged_at = now;
  peer.direct_unanswered_since = std::min(peer.direct_unanswered_since, now);
  peers_.send_ping({self_, peer.id, kNoNode, Ping::Kind::Question, now});
}

// A frame of padding on a new direct connection. Its receipt shows that the path carries large packets again.
void Paths::knock(Peer& peer, Time now) {
  peer.knock_at = now + peers_.paced(kKnockEvery);
  const Address* address = peers_.address_of(peer.id);
  if (address == nullptr) return;
  reconnect(*address, Lane::Pages);
  network_.send(*address, Lane::Pages,
                encode(Frame{.from = self_, .to = peer.id, .piece = {Frame::kKnock, path_padding()}}));
}

// A node that can claim a message by datagram must get the answer that way too, or the message is lost at its
// expulsion. But the answer may be behind a frame. So once the frames of calls have stuck, datagrams carry
// all calls. The peer still counts as stalled until a knock gets through, so it is relayed or reported as
// usual.
bool Paths::begin_trickle(Peer& peer, Time now) {
  const Channel& calls = peer.channels[index(Lane::Calls)];
  const bool is_stuck =
      now - calls.moved_at >= peers_.paced(kProbeAfter) + peer.slack || (calls.broken && calls.patience > 0s);
  if (!peer.takes_data_packets() || !is_stuck || calls.out.acknowledged() >= calls.framed) return false;
  // Among many stalled peers it first gets two new connections, unless its lease may be running out.
  const Member* member = map_.find(peer.id);
  const bool is_urgent =
      calls.patience > peers_.paced(kFirstPatience) || (member != nullptr && member->suspected);
  if (stalled_before_ > kMostBlockedPeers && !is_urgent) return false;
  KS_PROBE("links: stuck calls go in datagrams");
  peer.stuck_at = peer.retest_at = now;
  restart(peer, Lane::Calls, false);
  return true;
}

// The datagrams may not have passed, and frames behind them would then stick again.
void Paths::end_trickle(Peer& peer) {
  if (std::exchange(peer.stuck_at, kNever) != kNever && !peer.channels[index(Lane::Calls)].flight.empty())
    restart(peer, Lane::Calls, false);
}

void Paths::retest(Peer& peer, Time now) {
  const Duration patience = peers_.paced(kRetestEvery) + peer.slack;
  peer.seeks_relay |= now - peer.stuck_at >= 2 * patience && stalled_before_ <= kMostBlockedPeers;
  const Address* hop = peers_.next_hop(peer);
  if (hop == nullptr || now < peer.retest_at) return;
  // A slow connection gets ever longer. One to a relay carries other streams too, so it is first tried as it
  // is.
  const Duration least = stalled_before_ > kMostBlockedPeers ? 3 * patience : patience;
  peer.retest_at = now + std::clamp(now - peer.stuck_at, least, 3 * patience);
  const bool doubts_relay = peer.relay != kNoNode && now - peer.stuck_at >= patience;
  if (peer.relay == kNoNode || doubts_relay) reconnect(*hop, Lane::Calls);
  network_.send(*hop, Lane::Calls,
                encode(Frame{self_, peer.id, peer.relay, 0, doubts_relay, {Frame::kKnock, path_padding()}}));
}

NodeId Paths::any_member() {
  auto other = map_.members.lower_bound(NodeId{random_()} << 33);
  if (other == map_.members.end()) other = map_.members.begin();
  // Ids are unevenly spaced, so a few steps on give every member its chance.
  for (auto steps = random_() % 8; steps > 0; --steps) {
    if (++other == map_.members.end()) other = map_.members.begin();
  }
  return other->first;
}

void Paths::probe(Peer& peer, Time now) {
  const Member* member = map_.find(peer.id);
  if (member == nullptr) return;
  const bool needed = member->incarnation != kNoIncarnation || !member->suspected;  // for programs or shards
  const Duration interval =
      std::max<Duration>(peers_.paced(kCheckEvery / 2), kProbeSpacing * stalled_before_);
  if (now - peer.pinged_at < (needed ? interval : peers_.paced(kSlowProbe))) return;
  peer.unanswered_since = std::min(peer.unanswered_since, now);
  ask_directly(peer, now);
  if (peer.relay != kNoNode) peers_.send_ping({self_, peer.id, peer.relay, Ping::Kind::Question, now});

  if ((is_silent(peer, now) || peer.seeks_relay) && random_() % (stalled_before_ + 1) <= kMostRelayTrials) {
    if (const NodeId other = any_member(); other != self_ && other != peer.id)
      peers_.send_ping({self_, peer.id, other});
  }

  // The map is stale if it is this node that is cut off, but then the council does not hear the report.
  // A suspicion stops nothing: a node with one-way paths is suspected and cleared for as long as they last.
  if (!needed) {
    peer.unreachable_at = kNever;
  } else if (peer.unreachable_at == kNever) {
    peer.unreachable_at = now + peers_.paced(kUnreachableAfter);
    peer.slack = {};
  } else if (now >= peer.unreachable_at + kConnectionsToRelay * peer.slack) {
    KS_PROBE("links: an admitted peer was unreachable");
    peer.unreachable_at = now + kSlowProbe - kConnectionsToRelay * peer.slack;
    on_unreachable_(peer.id);
    // The next report may cost a node its programs, so it must rest on a fresh attempt.
    for (Channel& channel : peer.channels) channel.stale |= !channel.out.all_acknowledged();
  }
}

void Paths::on_answer(Peer& peer, const Ping& answer) {
  const Time now = clock_.now();
  const bool was_silent = is_silent(peer, now);
  // A slow peer or path answers the first ping first, however late. An answer to a later one shows that the
  // path dropped packets. The trial of a relay bears no time.
  const bool is_timed = answer.asked_at > Time();
  const bool was_down = is_timed ? answer.asked_at > peer.unanswered_since : was_silent;
  const Duration round_trip = is_timed ? now - std::min(answer.asked_at, now) : 0ns;
  const Duration slack = kRoundTripsToProgress * std::min(round_trip, kLongestRoundTrip);
  if (is_timed) peer.slack = slack;
  if (answer.relay == kNoNode) {
    peer.direct_unanswered_since = kNever;
    peer.is_cut = false;
  }
  if (answer.relay != peer.relay) {
    if (answer.relay == kNoNode) {
      // Behind a firewall, only the relay's silence is a reason to leave it. Each of its two legs may be as
      // slow as this answer.
      if (peer.knock_at != kNever && !is_silent(peer, now - 2 * round_trip)) return;
      peer.knock_at = kNever;
    } else if (!was_silent) {
      if (!peer.seeks_relay) return;
      KS_PROBE("links: relaying round a firewall");
      peer.knock_at = now + peers_.paced(kKnockEvery);
    } else {
      // When a cut heals, a relayed answer may beat the direct one. Give that one more round.
      if (peer.relay_answered_at < peer.unanswered_since) peer.relay_answered_at = now;
      if (now - peer.relay_answered_at < kCheckEvery / 2) return;
    }
    reroute(peer, answer.relay);
  }
  peer.unanswered_since = kNever;

  for (Lane lane : kLanes) {
    Channel& channel = peer.channels[index(lane)];
    // After a silence TCP is deep in its back-off, and a new connection is quicker.
    const bool stale = std::exchange(channel.stale, false) || was_down;
    if (stale && lane == Lane::Calls) peer.retest_at = now;
    if (channel.out.all_acknowledged()) {
      if (const Address* address = peers_.address_of(peer.id); address != nullptr && stale)
        reconnect(*address, lane);
      channel.broken = false;
      continue;
    }
    if (lane == Lane::Calls && !stale && begin_trickle(peer, now)) continue;
    const Duration patience = channel.suspect ? peers_.paced(kProbeAfter) : peers_.paced(kFirstPatience);
    const bool overdue = now - channel.moved_at >= std::max(channel.patience, patience) + slack;
    if (overdue) channel.suspect = false;
    // Pings pass, yet a new connection has carried nothing either.
    peer.seeks_relay |=
        overdue && !stale && channel.patience > 0s && channel.out.acknowledged() < channel.framed &&
        (peer.relay == kNoNode || peer.knock_at != kNever) && stalled_before_ <= kMostBlockedPeers;
    if (!was_down && now - channel.moved_at >= peers_.paced(kFirstPatience) + slack &&
        !channel.flight.empty()) {
      KS_PROBE("links: a peer gave up datagrams");
      peer.pad_at = now + Peer::kPadEvery;
    }
    if (!channel.broken && !stale && !overdue) continue;
    channel.patience = std::clamp(channel.patience * (overdue ? 2 : 1), peers_.paced(kFirstPatience),
                                  peers_.paced(kLastPatience));
    restart(peer, lane, stale || overdue);
  }
}

// Other streams may share the connection, through a relay.
void Paths::reconnect(const Address& address, Lane lane) {
  network_.disconnect(address, lane);
  on_connection_lost(address, lane);
}

void Paths::reroute(Peer& peer, NodeId relay) {
  if (relay == kNoNode) {
    KS_PROBE("links: back to the direct path");
  } else {
    KS_PROBE("links: relaying through a third node");
  }
  if (const Member* member = map_.find(peer.id)) {
    const Member* third = map_.find(relay);
    spdlog::info("reaching {} {}", member->name,
                 third != nullptr ? "through " + third->name : "directly again");
  }
  peer.relay = relay;
  peer.seeks_relay = false;
  if (peer.trickles()) peer.stuck_at = clock_.now();
  for (Channel& channel : peer.channels) channel.broken = channel.stale = true;
  watch(peer);
}

void Paths::restart(Peer& peer, Lane lane, bool new_connection) {
  KS_PROBE("links: a stream was sent again");
  Channel& channel = peer.channels[index(lane)];
  // The connection to a relay carries other streams too, and is tested by them.
  if (const Address* hop = peers_.next_hop(peer);
      new_connection && hop != nullptr &&
      (peer.relay == kNoNode || channel.patience > peers_.paced(kFirstPatience))) {
    reconnect(*hop, lane);
  }
  channel.doubts_relay =
      new_connection && peer.relay != kNoNode && channel.patience > peers_.paced(kFirstPatience);
  channel.broken = false;
  channel.moved_at = clock_.now();
  channel.out.rewind();
  channel.flight.on_rewind();
  channel.framed = 0;
  peers_.mark_dirty(peer, lane);
}

}  // namespace keyspan::links
