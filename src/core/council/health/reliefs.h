#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "council/map/ledger.h"
#include "council/membership/roster.h"

namespace keyspan::council {

// The leader's decisions about who holds no shards, though it stays: see Relief.
//
// A relief is only for speed, so it ends with the very delta after which the other nodes could not keep every
// shard's copies apart, and as soon as any runs short of memory. Placement relies on the first.
class Reliefs {
 public:
  Reliefs(Context& context, const Ledger& ledger, const Roster& roster)
      : context_(context), ledger_(ledger), roster_(roster) {}

  void receive(const Complaint& complaint);
  void receive(CheckReport report);
  void order(NodeId node, Relief relief) { wishes_[node] = relief; }
  void note_shortage();

  // Begins and ends checks. Call it on each of the leader's ticks.
  void review();

  // Adds to a delta that has all its other changes of members. True if a relief begins.
  bool decide(Delta& delta);

 private:
  struct Check {
    CheckOrder order;
    std::vector<std::optional<CheckReport>> reports;
    Time began;
    Time ordered_at = kLongAgo;
  };

  // Of a node that has been found slow.
  struct Record {
    Duration term{};
    Time term_ends;
  };

  bool is_due(NodeId node, const Member& member);
  bool may_relieve_another() const;
  std::vector<NodeId> choose_panel();
  void conclude(const Check& check);
  void begin_term(NodeId node);

  Context& context_;
  const Ledger& ledger_;
  const Roster& roster_;
  absl::btree_map<NodeId, int> complaints_;  // that name each node, since the last check began
  std::optional<Check> check_;
  Time next_check_at_ = kLongAgo;
  Time short_until_ = kLongAgo;
  absl::btree_map<NodeId, Record> records_;
  absl::btree_map<NodeId, Relief> wishes_;  // for the next delta
};

}  // namespace keyspan::council
