#pragma once

#include <map>
#include <set>

#include "agent/broadcast.h"
#include "spread/plan.h"

namespace keyspan::agent {

// Chooses the node for each worker that this one starts. A node's load is what this node has put there, which
// is exact, and what it said that it had besides, when last asked.
class Placer {
 public:
  // While it lives, a worker of a job counts on a node.
  using Place = std::shared_ptr<void>;

  static constexpr int kTakesNone = -1;  // as a load

  Placer(node::Node& node, const Clock& clock, Broadcast& broadcast)
      : node_(node), clock_(clock), broadcast_(broadcast) {}

  // Calls `done` once the loads are recent, unless the placer is destroyed first.
  void when_informed(std::function<void()> done);

  // The least loaded node that the plan allows, this one included. Nothing if all of those are suspected,
  // which soon ends one way or the other. Throws why there is none at all.
  std::optional<Origin> choose(const spread::Plan& plan, const std::set<NodeId>& tried);

  Place take(uint64_t job, NodeId node);

  // For another node's worker. Null if its job has all that it may have here.
  Place take_here(const spread::Plan& plan, NodeId origin);

  // The workers that run here, but for those that `origin` has started.
  int workers_here(NodeId origin = kNoNode) const;

 private:
  struct Counts {
    std::map<std::pair<uint64_t, NodeId>, int> of_job;
    std::map<std::pair<NodeId, NodeId>, int> of_origin;  // by the node where they run, and then theirs
  };

  Place count(uint64_t job, NodeId node, NodeId origin);
  bool is_full(const spread::Plan& plan, NodeId node) const;
  bool is_listed(const spread::Plan& plan, std::string_view name);

  node::Node& node_;
  const Clock& clock_;
  Broadcast& broadcast_;
  const std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();
  std::map<NodeId, int> other_loads_;
  Time informed_until_;
  bool is_asking_ = false;
  std::vector<std::function<void()>> waiting_;
  std::string last_list_;
  std::set<std::string, std::less<>> last_names_;
};

}  // namespace keyspan::agent
