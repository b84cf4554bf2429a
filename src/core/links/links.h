#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <optional>
#include <queue>
#include <random>
#include <vector>

#include "links/flight.h"
#include "links/packets.h"
#include "links/stream.h"
#include "model/cluster_map.h"
#include "model/network.h"

namespace keyspan::links {

// Carries messages between two nodes once and in order on each lane, for as long as both are in the
// cluster map: across broken connections, outages, and cuts that only a third node can bridge.
//
// Each lane is a numbered stream of bytes. Small pieces of it go as parcels, in datagrams, which cost no
// handshake and no acknowledgement of their own. The others go as frames, on the lane's connection.
class Links final : public NetworkListener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_message(NodeId from, Bytes message) = 0;

    // `peer` is admitted, yet no path to it has worked for a long time. Repeated while that lasts.
    virtual void on_unreachable(NodeId peer) = 0;
  };

  Links(NodeId self, const ClusterMap& map, const Clock& clock, Network& network, Listener& listener,
        uint64_t seed);

  // Any lane but the council's. Leaves at the next flush(), together with others for the same peer.
  void send(NodeId to, Lane lane, const Bytes& message);
  void flush();
  bool needs_flush() const { return !dirty_.empty() || !owed_receipt_.empty(); }

  void on_frame(const Address& from, Lane lane, Bytes frame) override;
  void on_datagram(const Address& from, Topic topic, const Bytes& datagram) override;
  void on_connection_lost(const Address& address, Lane lane) override;
  void on_map(const MapChange& change);

  Time next_deadline() const;
  void tick();

 private:
  template <class T>
  using Agenda = std::priority_queue<std::pair<Time, T>, std::vector<std::pair<Time, T>>, std::greater<>>;

  struct Channel {
    OutStream out;
    InStream in;
    Flight flight;
    Offset framed = 0;        // the end of the last piece that a connection took
    Offset reported = 0;      // what the peer was last told of `in`
    Time report_by = kNever;  // when to tell it even if there is nothing to send
    Time paused_at = kNever;  // or then, if no other parcel has come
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

    Time report_time() const { return std::min(report_by, paused_at); }
  };

  // For a way to a peer whose reply is overdue.
  struct Search {
    Time began;
    Time next;
    NodeId found = kNoNode;
  };

  struct Peer {
    NodeId id = kNoNode;
    NodeId relay = kNoNode;
    Time alarm = kNever;
    bool met = false;  // parcels can pass
    bool owed_receipt = false;
    bool watched = false;
    Crowding::Share share;
    NodeId aggregator = kNoNode;  // as it advises
    Time aggregator_until;
    std::array<Channel, kLaneCount> channels;
    Time aggregator_shunned_until;
    Bundle bundle;  // of other nodes' parcels for it
    size_t bundled = 0;
    Time bundle_until;
    std::optional<Address> address;  // once a frame was sent there
    Time introduce_again_at;
    std::optional<Search> search;
    Time pinged_at;
    Time unanswered_since = kNever;  // the first ping that has had no answer
    Time relay_answered_at;          // the first time in the present silence
    Time unreachable_at = kNever;    // when to tell the listener
    bool seeks_relay = false;        // though pings pass, since connections do not
    Time knock_at = kNever;          // while it is relayed for that reason: when to try a direct connection
  };

  // Stretches a time that governs receipts, time-outs or probes, in a large cluster.
  Duration paced(Duration time) const;

  Peer* find_or_add(NodeId id);
  const Address* address_of(NodeId id) const;
  const Address* next_hop(const Peer& peer) const;
  void mark_dirty(Peer& peer, Lane lane);
  void mark_unsent(Peer& peer);
  bool gather(Peer& peer, Lane lane, Time now);
  void measure(Peer& peer, Time now);
  void transmit(Peer& peer, Lane lane, Time now);
  void send_frames(Peer& peer, Lane lane, const Address& hop);
  void send_parcel(Peer& peer, Lane lane, Piece piece, bool wants_receipt, const Address* aggregator);
  void send_again(Peer& peer, Lane lane, Span span);
  void introduce(Peer& peer, Time now);
  void on_met(Peer& peer, const Ping& ping);
  void on_parcel(Parcel parcel);
  bool accept(Peer& peer, Lane lane, Offset received, Piece piece, Offset report_above);
  void note_gap(Peer& peer, Channel& channel);
  void acknowledge(Peer& peer, Lane lane, Offset received);
  void on_report(Peer& peer, Lane lane, Span missing);
  static Offset report(Channel& channel);
  static std::array<Span, kLaneCount> report(Peer& peer);
  void owe_receipt(Peer& peer);
  void send_receipt(Peer& peer);
  void set_alarm(Peer& peer, Time time);
  void on_alarm(Peer& peer, Time now);

  // In aggregator.cpp.
  void take_advice(Peer& peer, const Advice& advice);
  static void shun_aggregator(Peer& peer, Time now);
  const Address* aggregator_for(Peer& peer, Time now);
  void bundle(Parcel parcel);
  void send_due_bundles(Time now);
  void send_bundle(Peer& peer);

  // In scouting.cpp.
  void expect_reply(Peer& peer, Time now);
  void scout(Peer& peer, Time now);
  void note_answer(Peer& peer, const Ping& answer);

  // In paths.cpp.
  NodeId any_member();
  void watch(Peer& peer);
  void check_paths(Time now);
  bool is_silent(const Peer& peer, Time now) const;
  bool check(Peer& peer, Time now);
  void knock(Peer& peer, Time now);
  void probe(Peer& peer, Time now);
  void send_ping(const Ping& ping);
  void on_ping(const Address& from, const Ping& ping);
  void on_answer(Peer& peer, const Ping& answer);
  void note_sharing(NodeId hop, Lane lane);
  void reroute(Peer& peer, NodeId relay);
  void restart(Peer& peer, Lane lane, bool new_connection);
  void reconnect(const Address& address, Lane lane);

  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Network& network_;
  Listener& listener_;
  std::minstd_rand random_;

  absl::node_hash_map<NodeId, Peer> peers_;
  absl::flat_hash_set<NodeId> departed_;
  absl::btree_set<NodeId> watched_;  // peers that owe an acknowledgement, or are relayed
  std::vector<std::pair<NodeId, Lane>> dirty_;
  std::vector<NodeId> owed_receipt_;
  Agenda<NodeId> alarms_;
  Agenda<std::pair<NodeId, Lane>> gathering_;  // dirty, but waiting for more
  Agenda<NodeId> bundles_;
  Crowding crowding_;
  Time next_check_ = kNever;
  size_t stalled_ = 0;                        // peers, in this round of checks
  size_t stalled_before_ = 0;                 // and in the last
  std::optional<Duration> least_round_trip_;  // to any peer
  Time measured_at_;
  std::array<NodeId, 16> in_reach_{};  // some that lately answered directly
  Time scouts_rest_until_;
};

}  // namespace keyspan::links
