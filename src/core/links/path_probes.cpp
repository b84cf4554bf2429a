#include "links/path_probes.h"

#include "base/probe.h"

namespace keyspan::links {
namespace {

constexpr Duration kPathProbeAfter = 150ms;  // and then at twice the wait so far
constexpr Duration kPathProbeFor = 2s;       // the probes of Paths go on from there
constexpr Duration kDirectGrace = 20ms;
constexpr size_t kPathProbes = 2;

// Over all peers: 200 rounds a second, 20 at once.
constexpr Duration kRoundSpacing = 5ms;
constexpr Duration kRoundBurst = 100ms;

}  // namespace

void PathProbes::expect_reply(Peer& peer, Time now) {
  if (peer.search || peer.relay != kNoNode) return;
  peer.search = {.began = now, .next = now + kPathProbeAfter};
  peers_.set_alarm(peer, peer.search->next);
}

void PathProbes::path_probe(Peer& peer, Time now) {
  Search& search = *peer.search;
  const Member* member = map_.find(peer.id);
  if (member == nullptr || member->suspected || peer.relay != kNoNode) return peer.search.reset();
  if (search.found != kNoNode) {
    KS_PROBE("links: a path probe found a detour");
    paths_.reroute(peer, search.found);
    peer.search.reset();
    return peers_.send_ping(
        {self_, peer.id, peer.relay, Ping::Kind::Question, now});  // its answer restarts the streams
  }
  if (now - search.began > kPathProbeFor) return peer.search.reset();
  search.next = now + (now - search.began);
  if (rest_until_ > now + kRoundBurst) return;
  rest_until_ = std::max(rest_until_, now) + kRoundSpacing;

  peers_.send_ping({self_, peer.id, kNoNode, Ping::Kind::Question, now});
  for (size_t i = 0; i < kPathProbes; ++i) {
    const NodeId known = in_reach_[random_() % in_reach_.size()];
    const NodeId third = known != kNoNode ? known : paths_.any_member();
    if (third != self_ && third != peer.id)
      peers_.send_ping({self_, peer.id, third, Ping::Kind::Question, now});
  }
}

void PathProbes::note_answer(Peer& peer, const Ping& answer) {
  if (answer.relay == kNoNode) {
    in_reach_[random_() % in_reach_.size()] = peer.id;
    peer.search.reset();
  } else if (peer.search && peer.search->found == kNoNode && answer.asked_at > peer.search->began) {
    peer.search->found = answer.relay;
    peer.search->next = clock_.now() + kDirectGrace;
    peers_.set_alarm(peer, peer.search->next);
  }
}

}  // namespace keyspan::links
