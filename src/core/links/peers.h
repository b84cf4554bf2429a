#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <optional>
#include <queue>
#include <vector>

#include "links/flight.h"
#include "links/packets.h"
#include "links/stream.h"
#include "model/cluster_map.h"
#include "model/network.h"

namespace keyspan::links {

template <class T>
using Agenda = std::priority_queue<std::pair<Time, T>, std::vector<std::pair<Time, T>>, std::greater<>>;

template <class T>
Time first_time(const Agenda<T>& agenda) {
  return agenda.empty() ? kNever : agenda.top().first;
}

// One lane to one peer.
struct Channel {
  OutStream out;
  InStream in;
  Flight flight;
  Offset framed = 0;        // the end of the last piece that a connection took
  Offset reported = 0;      // what the peer was last told of `in`
  Time report_by = kNever;  // when to tell it even if there is nothing to send
  Time paused_at = kNever;  // or then, if no other data packet has come
  Offset gap = 0;           // the last one reported
  Time gap_reported_at;
  Time moved_at;         // when `out` last began to wait, made progress or was rewound
  Duration patience{};   // how long it may stand still, though the peer answers, before a rewind
  bool broken = false;   // bytes were lost; sends nothing until the peer answers a ping
  bool stale = false;    // its connection is to be replaced when the peer answers
  bool suspect = false;  // its connection may have gone into back-off while nobody was pinging
  bool doubts_relay = false;
  bool dirty = false;
  bool gathered = false;  // what is unsent has waited for more
  Time gather_until;
  Time tail_probe_planned = kNever;

  Time report_time() const { return std::min(report_by, paused_at); }

  // What has been received, for the peer to be told. If that is lost, the peer will ask.
  Offset report();
};

// For a way to a peer whose reply is overdue.
struct Search {
  Time began;
  Time next;
  NodeId found = kNoNode;
};

struct Peer {
  // Whether all calls go in datagrams, if those pass, since their connection has stuck. See
  // Paths::begin_trickle.
  bool trickles() const { return stuck_at != kNever; }

  // Whether some stream has been sent again, and has not moved since.
  bool is_retrying() const {
    return trickles() || std::ranges::any_of(channels, [](const Channel& each) {
             return !each.out.all_acknowledged() && each.patience > 0s;
           });
  }

  bool takes_data_packets() const { return met && (relay == kNoNode || (knock_at != kNever && !is_cut)); }

  // What stopped the connection may be a link that drops large packets, so a trickle fits IPv4's least MTU of
  // 576.
  size_t piece_size() const { return trickles() ? 400 : Flight::kPiece; }

  bool has_direct_path() const {
    return met && relay == kNoNode && unanswered_since == kNever && pad_at == kNever;
  }

  static constexpr Duration kPadEvery = 60s;

  NodeId id = kNoNode;
  NodeId relay = kNoNode;
  Time alarm = kNever;
  bool met = false;  // data packets can pass
  bool owed_receipt = false;
  bool saw_loss = false;  // since the last receipt
  bool watched = false;
  std::optional<Time> data_packet_sent_at;  // the last, by the direct path
  std::optional<Time> fanned_out_at;
  bool busy = false;  // as it advises
  Crowding::Share share;
  NodeId aggregator = kNoNode;  // as it advises
  Time aggregator_until;
  std::array<Channel, kLaneIndices> channels;
  Time direct_until;  // its data packets neither go through an aggregator nor fan out
  Bundle bundle;      // of other nodes' data packets for it
  size_t bundled = 0;
  Time bundle_until;
  std::optional<Address> address;  // once a frame was sent there
  Time introduce_again_at;
  // While pings pass but data packets do not, perhaps for their size: when to try a data packet of padding.
  Time pad_at = kNever;
  std::optional<Search> search;
  Time pinged_at;
  Time unanswered_since = kNever;  // the first ping that has had no answer
  Time relay_answered_at;          // the first time in the present silence
  Time unreachable_at = kNever;    // when to tell the listener
  Duration slack{};                // what a new connection needs for a piece, by the latest answer
  bool seeks_relay = false;        // though pings pass, since connections do not
  Time knock_at = kNever;          // while it is relayed for that reason: when to try a direct connection
  Time stuck_at = kNever;          // on the present path
  Time retest_at;
  Time direct_unanswered_since = kNever;  // whatever a relay has answered
  bool is_cut = false;                    // that has lasted, so datagrams cannot stand in for the relay

  std::array<Span, kLaneIndices> report();
  void shun_detours(Time now);
};

// What the parts of Links share: each peer's state, where it is, and when it next needs attention.
class Peers {
 public:
  Peers(NodeId self, const ClusterMap& map, Network& network) : self_(self), map_(map), network_(network) {}

  // Stretches a time that governs receipts, time-outs or probes, in a large cluster.
  Duration paced(Duration time) const;

  Peer& at(NodeId id) { return peers_.at(id); }
  Peer* find(NodeId id);
  Peer* find_or_add(NodeId id);
  void remove(NodeId id);

  const Address* address_of(NodeId id) const;
  const Address* next_hop(const Peer& peer) const;
  void send_ping(const Ping& ping);
  void send_bundle(Peer& hop, const Bundle& bundle, Time now);

  // The lanes that the next flush is to look at.
  std::vector<std::pair<NodeId, Lane>>& dirty() { return dirty_; }
  bool any_dirty() const { return !dirty_.empty(); }
  void mark_dirty(Peer& peer, Lane lane);
  void mark_unsent(Peer& peer);

  void set_alarm(Peer& peer, Time time);
  Time next_alarm() const { return first_time(alarms_); }

  // Clears one alarm that is due, and gives its peer. Null when there is none.
  Peer* take_alarm(Time now);

 private:
  const NodeId self_;
  const ClusterMap& map_;
  Network& network_;
  absl::node_hash_map<NodeId, Peer> peers_;
  absl::flat_hash_set<NodeId> departed_;
  std::vector<std::pair<NodeId, Lane>> dirty_;
  Agenda<NodeId> alarms_;
};

}  // namespace keyspan::links
