#include "spread/agent/placer.h"

#include <fmt/format.h>

namespace keyspan::agent {
namespace {

// Loads are asked for again once they are a little old, but a worker waits only for those that are much
// older.
constexpr Duration kRefreshAfter = 1s;
constexpr Duration kLoadsLast = 2s;

// A node that has not answered by then is taken to be as it last was, or idle.
constexpr Duration kLoadPatience = 500ms;

template <class Map>
int count_in(const Map& counts, const typename Map::key_type& key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

void Placer::when_informed(std::function<void()> done) {
  const bool is_due = clock_.now() >= informed_until_ - (kLoadsLast - kRefreshAfter);
  clock_.now() < informed_until_ ? done() : waiting_.push_back(std::move(done));
  if (!is_due || std::exchange(is_asking_, true)) return;
  const auto on_answers = [this, alive = std::weak_ptr(counts_)](const Broadcast::Json& answers) {
    if (alive.expired()) return;
    std::erase_if(other_loads_, [&](const auto& entry) { return node_.map().find(entry.first) == nullptr; });
    for (const Broadcast::Json& answer : answers) {
      if (answer.contains("load")) other_loads_[answer.at("id")] = answer.at("load");
    }
    is_asking_ = false;
    informed_until_ = clock_.now() + kLoadsLast;
    for (const std::function<void()>& waiter : std::exchange(waiting_, {})) waiter();
  };
  broadcast_.ask({{"command", "load"}, {"user", 0}, {"asker", node_.id()}}, kLoadPatience, on_answers);
}

std::optional<Origin> Placer::choose(const spread::Plan& plan, const std::set<NodeId>& tried) {
  std::optional<Origin> best;
  std::pair<int, bool> least;
  bool any_full = false;
  bool any_suspected = false;
  for (const auto& [id, member] : node_.map().members) {
    const int others = count_in(other_loads_, id);
    if (member.incarnation == kNoIncarnation || member.draining || others == kTakesNone ||
        !is_listed(plan, member.name))
      continue;
    any_full |= is_full(plan, id);
    // Of equals, this node comes last, since it also has the workers' parent and stand-ins.
    const std::pair load(others + count_in(counts_->of_origin, {id, node_.id()}), id == node_.id());
    if (is_full(plan, id) || tried.contains(id) || (best && load >= least)) continue;
    any_suspected |= member.suspected;
    if (member.suspected) continue;
    best = {member.incarnation, id};
    least = load;
  }
  if (best || any_suspected) return best;
  if (any_full)
    throw std::runtime_error(
        fmt::format("every node has as many of its job's workers as --per-node {} allows", plan.per_node));
  throw std::runtime_error(fmt::format("no node{} takes workers; see `keyspan status`",
                                       plan.nodes.empty() ? "" : fmt::format(" of {:?}", plan.nodes)));
}

Placer::Place Placer::take(uint64_t job, NodeId node) { return count(job, node, node_.id()); }

Placer::Place Placer::take_here(const spread::Plan& plan, NodeId origin) {
  return is_full(plan, node_.id()) ? nullptr : count(plan.job, node_.id(), origin);
}

int Placer::workers_here(NodeId origin) const {
  int sum = 0;
  for (const auto& [nodes, count] : counts_->of_origin)
    sum += nodes.first == node_.id() && nodes.second != origin ? count : 0;
  return sum;
}

Placer::Place Placer::count(uint64_t job, NodeId node, NodeId origin) {
  ++counts_->of_job[{job, node}];
  ++counts_->of_origin[{node, origin}];
  return {this, [=, counts = counts_](void*) {
            if (--counts->of_job[{job, node}] == 0) counts->of_job.erase({job, node});
            if (--counts->of_origin[{node, origin}] == 0) counts->of_origin.erase({node, origin});
          }};
}

bool Placer::is_full(const spread::Plan& plan, NodeId node) const {
  return plan.per_node != 0 &&
         std::cmp_greater_equal(count_in(counts_->of_job, {plan.job, node}), plan.per_node);
}

bool Placer::is_listed(const spread::Plan& plan, std::string_view name) {
  if (plan.nodes.empty()) return true;
  if (last_list_ != plan.nodes) {
    last_list_ = plan.nodes;
    last_names_.clear();
    for (const std::string& listed :
         spread::expand_host_list(plan.nodes).value_or(std::vector<std::string>()))
      last_names_.insert(listed);
  }
  return last_names_.contains(name) || last_names_.contains(spread::short_name(name));
}

}  // namespace keyspan::agent
