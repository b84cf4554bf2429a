#pragma once

#include <absl/container/btree_map.h>

#include "council/membership/membership.h"

namespace keyspan::council {

// Settles complaints that two leased nodes cannot reach each other, even through a third.
//
// Both count the members that they do reach, and the one with fewer is shunned until it is expelled. No node
// of a majority that all reach each other can lose: its opponent reaches none of them, or there would be a
// relay. A leader that loses hands over, and leaves the verdict to its successor.
//
// So does a leader that reaches few members, if another voter reaches most. It would take others for silent.
// And so does one that commits only by datagram, or not at all, if another voter reaches twice as many: news
// of a large decision needs connections.
class LinkDisputes {
 public:
  LinkDisputes(Context& context, Raft& raft, const Ledger& ledger, Roster& roster,
               const Membership& membership)
      : context_(context), raft_(raft), ledger_(ledger), roster_(roster), membership_(membership) {}

  void complain(NodeId reporter, NodeId peer);
  void receive(const Reach& reach);

  // Call it on each of the leader's ticks. Raft may not lead afterwards.
  void review();

 private:
  using Pair = std::pair<NodeId, NodeId>;  // the reporter and its peer

  struct Complaint {
    Time repeated_at;
    Duration age{};  // counts only while neither is suspected, since a silent node is no link dispute
    Duration age_when_repeated{};
  };

  struct Count {
    uint64_t id = 0;
    Time opened_at;
    Time ask_at;
    uint32_t reach = 0;
  };

  bool is_trusted(const Pair& pair) const;
  bool is_hard_to_reach() const;
  bool is_stuck() const;
  void open_count(NodeId node);
  void ask();
  std::optional<uint32_t> reach_of(NodeId node, Time at) const;
  bool has_better_successor() const;
  bool is_ripe(const Pair& pair, const Complaint& complaint) const;
  void settle(const Pair& pair);

  Context& context_;
  Raft& raft_;
  const Ledger& ledger_;
  Roster& roster_;
  const Membership& membership_;
  absl::btree_map<Pair, Complaint> complaints_;
  absl::btree_map<NodeId, Count> counts_;
  Time reviewed_at_ = context_.now();
  Time idle_at_ = context_.now();  // when the whole log was last seen committed
};

}  // namespace keyspan::council
