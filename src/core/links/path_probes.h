#pragma once

#include "links/paths.h"

namespace keyspan::links {

// Finds a detour quickly. Silence alone takes long to judge, since a peer may only be slow. But a slow peer
// answers in order, so one that answers through a third node, and not the direct questions that left before,
// has no direct path.
class PathProbes {
 public:
  PathProbes(NodeId self, const ClusterMap& map, const Clock& clock, Peers& peers, Paths& paths,
             std::minstd_rand& random)
      : self_(self), map_(map), clock_(clock), peers_(peers), paths_(paths), random_(random) {}

  // Something that needs a prompt reply has just left by the direct path.
  void expect_reply(Peer& peer, Time now);

  // When the peer's search is due.
  void path_probe(Peer& peer, Time now);
  void note_answer(Peer& peer, const Ping& answer);

 private:
  const NodeId self_;
  const ClusterMap& map_;
  const Clock& clock_;
  Peers& peers_;
  Paths& paths_;
  std::minstd_rand& random_;

  std::array<NodeId, 16> in_reach_{};  // some that lately answered directly
  Time rest_until_;
};

}  // namespace keyspan::links
