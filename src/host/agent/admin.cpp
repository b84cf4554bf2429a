#include "agent/admin.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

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
        {"relieved_because", member.is_relieved() ? Json(describe(member.relief)) : Json()},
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

// Those whose copies share a domain, though the cluster has another.
int64_t count_shards_in_one_domain(const ClusterMap& map) {
  const auto domain_of = [&](NodeId node) {
    return map.find(node) != nullptr ? std::string_view(map.find(node)->domain) : "";
  };
  const auto differ = [](const auto& one, const auto& other) {
    return one.second.domain != other.second.domain;
  };
  if (std::ranges::adjacent_find(map.members, differ) == map.members.end()) return 0;
  return std::ranges::count_if(map.shards, [&](const Placement& shard) {
    const Chain& chain = shard.chain;
    return !chain.empty() && !domain_of(chain.front()).empty() &&
           std::ranges::count(chain, domain_of(chain.front()), domain_of) == std::ssize(chain);
  });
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
      {"awaits_founding", council.awaits_founding},
      {"agent_pid", getpid()},
      {"warden_pid", warden != nullptr ? Json(warden->warden_pid()) : Json()},
      {"parcels_aggregated", agent.node().links().data_packets_aggregated()},
      {"leader", council.leader ? Json(to_string(*council.leader)) : Json()},
      {"nodes", describe_nodes(map, council)},
      {"shards_in_one_domain", count_shards_in_one_domain(map)},
  };
  status.update(health(agent));
  return status;
}

// A machine that has come back at another address has its dead entry's name, so the likelier state counts
// first.
NodeId named_node(const ClusterMap& map, const std::string& name, bool likely_silent) {
  std::vector<NodeId> found;
  for (const auto& [node, member] : map.members) {
    if (member.name == name || to_string(member.address) == name) found.push_back(node);
  }
  if (found.empty())
    throw std::runtime_error(fmt::format("no node is called {}: see `keyspan status`", Json(name).dump()));
  const auto is_unlikely = [&](NodeId node) {
    const Member& member = *map.find(node);
    return (member.suspected && member.incarnation == kNoIncarnation) != likely_silent;
  };
  if (!std::ranges::all_of(found, is_unlikely)) std::erase_if(found, is_unlikely);
  if (found.size() > 1) {
    throw std::runtime_error(
        fmt::format("{} nodes are called {}: give the address that `keyspan status` shows", found.size(),
                    Json(name).dump()));
  }
  return found.front();
}

bool is_own_pid_namespace(const Agent& agent, uint64_t inode) {
  struct stat own{};
  return agent.warden() != nullptr && fstat(agent.warden()->pid_namespace(), &own) == 0 &&
         own.st_ino == inode;
}

void drain(Agent& agent, const Json& request, const admin::Server::Reply& reply) {
  const ClusterMap& map = agent.node().map();
  const NodeId self = agent.node().id();
  const NodeId node = request.contains("node") ? named_node(map, request["node"], false) : self;
  if (map.find(node) == nullptr) return reply({{"outside", true}});
  if (request.value("cancel", false)) return agent.drains().cancel(node, reply);
  if (node == self && is_own_pid_namespace(agent, request.value("waits_in_pid_namespace", uint64_t{0}))) {
    throw std::runtime_error(
        "the drain would wait for this very session, which is inside Keyspan: log in as root, or use "
        "--no-wait "
        "and log out");
  }
  agent.drains().begin(node, request.value("shards_only", false), reply);
}

// Asks the council once, unless the map shows the wish met.
Json relieve(Agent& agent, const Json& request) {
  const ClusterMap& map = agent.node().map();
  const NodeId node = request.contains("node") ? named_node(map, request["node"], false) : agent.node().id();
  const Member* member = map.find(node);
  if (member == nullptr) throw std::runtime_error("this node is not in a cluster");
  const bool cancels = request.value("cancel", false);
  const bool accepted = member->relief == (cancels ? Relief::None : Relief::Ordered);
  const auto takes_shards = [&](const auto& other) {
    return other.first != node && other.second.stays() && !other.second.is_relieved();
  };
  if (!cancels && std::ranges::count_if(map.members, takes_shards) < map.settings.copies) {
    throw std::runtime_error(fmt::format("that would leave fewer than {} nodes for the copies of each shard",
                                         map.settings.copies));
  }
  if (!accepted && request.value("asks", true)) agent.node().council().set_relieved(node, !cancels);
  return {{"name", member->name}, {"accepted", accepted}, {"copies", copies_on(map, node)}};
}

NodeId forgettable(const ClusterMap& map, NodeId node) {
  if (!map.find(node)->suspected) throw std::runtime_error("that node is running: use `keyspan drain`");
  return node;
}

void let_go(Agent& agent, int32_t pid) {
  if (!agent.pager().let_go(pid)) {
    throw std::runtime_error(
        fmt::format("this node has no process {} whose end waits for a pinned page: give the pid that its "
                    "agent's log names",
                    pid));
  }
  spdlog::warn("root lets process {} go before a pinned page is saved; its undo and detaches still wait",
               pid);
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
  if (command == "space-times") return reply(space_times(agent));
  if (agent.diagnosis().serve(request, 0, reply)) return;
  if (command == "drain") return drain(agent, request, reply);
  if (command == "relieve") return reply(relieve(agent, request));
  if (command == "shutdown" && request.contains("saved"))
    return agent.shut_down_saved(request["saved"], reply);
  if (command == "shutdown") return agent.shutdown().order(reply);
  if (command == "drain-progress")
    return reply(agent.drains().progress(request.at("id"), request.value("shards_only", false)));
  if (command == "accept-loss")
    return reply({{"accepted", council.accept_loss()}, {"shards", describe_shards(council.map())}});

  if (command == "forget") {
    council.forget(forgettable(council.map(), named_node(council.map(), request.at("node"), true)));
  } else if (command == "let-go") {
    let_go(agent, request.at("pid"));
  } else if (command == "init") {
    if (council.status().awaits_founding) council.found();
  } else if (command == "force-council") {
    council.force_recovery(request.value("minority", false));
  } else if (command != "status") {
    throw std::runtime_error("unknown command " + Json(command).dump());
  }
  reply(status(agent));
}

}  // namespace keyspan::agent
