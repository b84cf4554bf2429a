#pragma once

#include <optional>
#include <string>

#include "council/membership/roster.h"

namespace keyspan::council {

// A new cluster, with this agent's settings.
State empty_cluster(Context& context, MapVersion version);

// What a council does first when it has been founded or recovered: learn whether the cluster lives on.
//
// If any member survives, and most are accounted for, the cluster resumes from the newest map that the log or
// a survivor has. If every node that held a shard has restarted, it is a reboot, and the cluster starts
// empty. So it is if some shard is gone, and the survivors are stopping or have missed a shutdown. Until one
// of the two is known, nobody is admitted.
class Recovery {
 public:
  Recovery(Context& context, const Raft& raft, const Ledger& ledger, Roster& roster)
      : context_(context), raft_(raft), ledger_(ledger), roster_(roster), started_(context.now()) {}

  void offer(ClusterMap map);
  void force() { forced_ = true; }

  // The state to go on with, once it is known.
  std::optional<State> decide();

  // For applicants, in words. Empty while the wait is of no concern.
  const std::string& obstacle() const { return obstacle_; }

 private:
  ClusterId living_cluster() const;
  bool is_forced() const { return forced_ || ledger_.state().recovery == Mandate::Forced; }
  bool is_accounted_for(const Member& member, NodeId node) const;
  bool was_shut_down(const ClusterMap& map) const;
  bool has_stopped(const ClusterMap& map) const;
  void wait_for(std::vector<std::string> missing, bool waited);
  std::optional<State> resume(NodeId newest, bool waited);
  std::optional<State> reboot(const ClusterMap& map, bool waited);

  Context& context_;
  const Raft& raft_;
  const Ledger& ledger_;
  Roster& roster_;
  Time started_;
  Time called_at_ = started_;  // the last roll call
  bool forced_ = false;
  ClusterMap offered_;
  Time ask_at_ = kLongAgo;
  std::string obstacle_;
};

}  // namespace keyspan::council
