#include "sim/cluster.h"

#include <numeric>

namespace keyspan::sim {
namespace {

constexpr Duration kWatchEvery = 50ms;
constexpr Duration kBootPatience = 30s;

}  // namespace

Cluster::Cluster(Simulation& sim, const Blueprint& blueprint)
    : sim_(sim),
      blueprint_(blueprint),
      fabric_(sim, blueprint.machines, blueprint.weather),
      audit_(sim),
      agents_(blueprint.machines) {
  for (int machine = 0; machine < blueprint.machines; ++machine) hardware_.emplace_back(sim, machine);
  sim_.every(kWatchEvery, [this] { watch_calm(); });
}

void Cluster::boot(Duration spread) {
  Group first = everyone();
  first.resize(first.size() - blueprint_.spares);
  for (int machine : first)
    sim_.after(sim_.random().between(0ns, spread), [this, machine] { start(machine); });
  await_health(first, spread + kBootPatience);
}

void Cluster::start(int machine) {
  if (agent(machine) != nullptr) return;
  node::Options options{
      .identity = {std::max<NodeId>(sim_.random().next(), kNoNode + 1), address_of(machine),
                   fmt::format("node{}", machine),
                   blueprint_.domains > 0 ? fmt::format("rack{}", machine % blueprint_.domains) : "",
                   map().version == 0},
      .settings = blueprint_.settings,
      .cache = blueprint_.cache,
      .seed = sim_.random().next(),
  };
  for (int voter = 0; voter < blueprint_.voters; ++voter) options.council.push_back(address_of(voter));
  Agent::Hooks hooks{
      .on_map = [this](const ClusterMap& map) { audit_.on_map(map); },
      .on_removed =
          [this, machine](const std::string& reason) {
            sim_.require(removable_.contains(agents_[machine]->id()), "council: node{} was removed: {}",
                         machine, reason);
          },
  };
  agents_[machine] = &lives_.emplace_back(sim_, fabric_, hardware_[machine], options, std::move(hooks));
  audit_.on_start(*agents_[machine]);
}

Agent* Cluster::agent(int machine) const {
  return agents_[machine] != nullptr && agents_[machine]->alive() ? agents_[machine] : nullptr;
}

Programs* Cluster::programs(int machine) const {
  return agent(machine) != nullptr ? agent(machine)->programs() : nullptr;
}

Group Cluster::everyone() const {
  Group group(blueprint_.machines);
  std::iota(group.begin(), group.end(), 0);
  return group;
}

Group Cluster::living() const {
  Group group = everyone();
  std::erase_if(group, [&](int machine) { return agent(machine) == nullptr || agent(machine)->stopping(); });
  return group;
}

Group Cluster::except(const Group& group) const {
  Group rest = everyone();
  std::erase_if(rest, [&](int machine) { return std::ranges::count(group, machine) > 0; });
  return rest;
}

int Cluster::leader() const {
  for (int machine : living()) {
    if (agent(machine)->node().council().status().leader == address_of(machine)) return machine;
  }
  return -1;
}

bool Cluster::in(const Group& group, NodeId id) const {
  const Agent& node = audit_.agent(id);
  return node.alive() && !node.stopping() && std::ranges::count(group, node.machine()) > 0;
}

bool Cluster::holds_every_shard(const Group& group) const {
  const auto held = [&](const Chain& chain) {
    return chain.empty() || std::ranges::any_of(chain, [&](NodeId id) { return in(group, id); });
  };
  return std::ranges::all_of(map().shards, [&](const Placement& placement) {
    return held(placement.chain) && (!placement.move || held(placement.move->chain));
  });
}

// Nodes may differ on who votes, so it must hold for the view of each that is up to date.
bool Cluster::holds_quorum(const Group& group) const {
  bool known = false;
  for (int machine : living()) {
    node::Node& node = agent(machine)->node();
    const std::vector<council::Voter> voters = node.council().status().voters;
    if (node.map().version < map().version || voters.empty()) continue;
    const auto present =
        std::ranges::count_if(voters, [&](const auto& voter) { return in(group, voter.node); });
    const auto configured = [&](const auto& voter) { return machine_at(voter.address) < blueprint_.voters; };
    const auto vouches = [&](const auto& voter) { return configured(voter) && in(group, voter.node); };
    if (2 * present <= std::ssize(voters)) return false;
    if (std::ranges::any_of(voters, configured) && std::ranges::none_of(voters, vouches)) return false;
    known = true;
  }
  return known;
}

std::string Cluster::unrest(const Group& group) const {
  for (int machine : group) {
    if (agent(machine) == nullptr) return fmt::format("node{} is down", machine);
    const Member* member = map().find(agent(machine)->id());
    const Programs* present = programs(machine);
    if (member == nullptr || present == nullptr || member->incarnation != present->incarnation()) {
      return fmt::format("node{} is not admitted ({})", machine,
                         agent(machine)->node().council().status().waiting_for);
    }
    if (!present->running()) return fmt::format("node{} is frozen", machine);
    if (member->suspected) return fmt::format("node{} is suspected", machine);
    if (member->draining) return fmt::format("node{} is draining", machine);
  }
  for (size_t shard = 0; shard < map().shards.size(); ++shard) {
    const Placement& placement = map().shards[shard];
    if (placement.chain.empty()) return fmt::format("shard {} has no chain", shard);
    if (placement.move) return fmt::format("shard {} is moving", shard);
    for (NodeId id : placement.chain) {
      const Member* member = map().find(id);
      if (member == nullptr || member->suspected || !audit_.agent(id).alive()) {
        return fmt::format("shard {} is on a node that has failed", shard);
      }
    }
  }
  return {};
}

void Cluster::await_health(const Group& group, Duration patience) {
  for (const Instant end = sim_.now() + patience; !unrest(group).empty(); sim_.run_for(kWatchEvery)) {
    sim_.require(sim_.now() < end, "recovery: {}", unrest(group));
  }
}

void Cluster::tell_council(const Group& group, const std::function<void(council::Participant&)>& word) const {
  for (int machine : group) {
    if (Agent* node = agent(machine)) node->post([node, word] { word(node->node().council()); });
  }
}

void Cluster::begin_trouble() {
  ++troubles_;
  calm_since_ = kEndOfTime;
}

void Cluster::watch_calm() {
  const bool calm = troubles_ == 0 && map().version > 0 && unrest(living()).empty();
  calm_since_ = calm ? std::min(calm_since_, sim_.now()) : kEndOfTime;
  if (calm_for(2 * blueprint_.settings.lease)) audit_.withdraw_excuses();
}

}  // namespace keyspan::sim
