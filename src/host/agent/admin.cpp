#include "agent/admin.h"

#include <fmt/format.h>

#include <algorithm>

#include "agent/activity.h"

namespace keyspan::agent {
namespace {

using Json = admin::Server::Json;

const char* state_of(const Member& member) {
  if (member.incarnation == kNoIncarnation) return "expelled";
  if (member.suspected) return "suspected";
  return member.draining ? "draining" : "up";
}

Json describe_nodes(const ClusterMap& map, const council::Status& council) {
  absl::flat_hash_map<NodeId, std::pair<int, int>> load;  // heads, copies
  for (const Placement& placement : map.shards) {
    if (!placement.chain.empty()) ++load[placement.chain.front()].first;
    for (NodeId node : placement.chain) ++load[node].second;
  }
  std::vector<std::pair<Address, NodeId>> order;
  for (const auto& [node, member] : map.members) order.emplace_back(member.address, node);
  std::sort(order.begin(), order.end());

  Json nodes = Json::array();
  for (const auto& [address, node] : order) {
    const Member& member = map.members.at(node);
    nodes.push_back({
        {"id", fmt::format("{:016x}", node)},
        {"name", member.name},
        {"address", to_string(address)},
        {"domain", member.domain},
        {"state", state_of(member)},
        {"incarnation", member.incarnation},
        {"first_pid", member.pids.first},
        {"pid_count", member.pids.count},
        {"voter",
         std::count(council.voters.begin(), council.voters.end(), council::Voter{node, address}) != 0},
        {"leader", council.leader == address},
        {"heads", load[node].first},
        {"copies", load[node].second},
    });
  }
  return nodes;
}

// A shard waits if its chain is broken, or not yet named, and no repair is under way.
Json describe_shards(const ClusterMap& map) {
  const auto silent = [&](NodeId node) {
    const Member* member = map.find(node);
    return member == nullptr || member->suspected;
  };
  int repairing = 0;
  int waiting = 0;
  int lost = 0;
  for (const Placement& placement : map.shards) {
    const Chain& chain = placement.chain;
    if (placement.lost) {
      ++lost;
    } else if (placement.move && !silent(placement.move->source)) {
      ++repairing;
    } else if (placement.move || chain.empty() || std::any_of(chain.begin(), chain.end(), silent)) {
      ++waiting;
    }
  }
  return {{"total", map.shards.size()}, {"repairing", repairing}, {"waiting", waiting}, {"lost", lost}};
}

Json status(Agent& agent) {
  node::Node& node = agent.node();
  const ClusterMap& map = node.map();
  const council::Status council = node.council().status();
  const Member* self = map.find(node.id());
  const warden::Warden* warden = agent.warden();
  Json status{
      {"name", self != nullptr ? Json(self->name) : Json()},
      {"waiting_for", agent.refusal().empty() ? council.waiting_for : agent.refusal()},
      {"agent_pid", getpid()},
      {"warden_pid", warden != nullptr ? Json(warden->warden_pid()) : Json()},
      {"parcels_aggregated", agent.node().links().parcels_aggregated()},
      {"leader", council.leader ? Json(to_string(*council.leader)) : Json()},
      {"nodes", describe_nodes(map, council)},
  };
  status.update(health(agent));
  return status;
}

NodeId named_node(const ClusterMap& map, const std::string& name) {
  for (const auto& [node, member] : map.members) {
    if (member.name == name || to_string(member.address) == name) return node;
  }
  throw std::runtime_error(fmt::format("no node is called {}: see `keyspan status`", Json(name).dump()));
}

NodeId drainable(const ClusterMap& map, NodeId node) {
  const auto stays = [&](const auto& entry) {
    return entry.first != node && !entry.second.draining && !entry.second.suspected;
  };
  if (const auto left = std::ranges::count_if(map.members, stays); left < map.settings.copies) {
    throw std::runtime_error(fmt::format("only {} nodes would be left to hold {} copies: add a node first",
                                         left, map.settings.copies));
  }
  return node;
}

NodeId forgettable(const ClusterMap& map, NodeId node) {
  if (!map.find(node)->suspected) throw std::runtime_error("that node is running: use `keyspan drain`");
  return node;
}

}  // namespace

Json health(Agent& agent) {
  const ClusterMap& map = agent.node().map();
  return {{"serving", agent.serving()},
          {"frozen", agent.warden() != nullptr && agent.warden()->frozen()},
          {"map_version", map.version},
          {"shards", describe_shards(map)}};
}

void administer(Agent& agent, const Json& request, const admin::Server::Reply& reply) {
  const std::string command = request.at("command");
  council::Participant& council = agent.node().council();
  if (command == "activity") return reply(activity(agent));
  if (agent.diagnosis().serve(request, 0, reply)) return;

  if (command == "drain") {
    council.drain(drainable(council.map(), named_node(council.map(), request.at("node"))));
  } else if (command == "forget") {
    council.forget(forgettable(council.map(), named_node(council.map(), request.at("node"))));
  } else if (command == "accept-loss") {
    council.accept_loss();
  } else if (command == "force-council") {
    council.force_recovery();
  } else if (command != "status") {
    throw std::runtime_error("unknown command " + Json(command).dump());
  }
  reply(status(agent));
}

}  // namespace keyspan::agent
