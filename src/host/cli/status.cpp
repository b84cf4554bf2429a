#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/memory.h"
#include "cli/pages.h"
#include "cli/table.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

struct StatusOptions {
  Target target;
  bool json = false;
};

Json pid_of(const warden::LiveProcess& process) { return process ? Json(process.pid) : Json(); }

// "local" lists every node by index, whether or not the cluster counts it as a member.
void add_local_processes(const LocalCluster& cluster, Json& status) {
  Json local = Json::array();
  std::map<std::string, Json> by_name;
  for (int node = 0; node < cluster.size(); ++node) {
    local.push_back({{"index", node},
                     {"agent_pid", pid_of(cluster.agent(node))},
                     {"warden_pid", pid_of(cluster.warden(node))},
                     {"init_pid", pid_of(cluster.init(node))}});
    by_name[LocalCluster::name(node)] = local.back();
  }
  for (Json& member : status.at("nodes")) {
    if (const auto found = by_name.find(member.at("name")); found != by_name.end())
      member.update(found->second);
  }
  status["local"] = std::move(local);
}

std::string own_state(const Json& status) {
  const std::string need = printable(status.at("waiting_for"));
  if (!status.at("serving")) return need.empty() ? "not serving" : "not serving: " + need;
  return status.at("frozen") ? "its programs are frozen until the council renews its lease" : "serving";
}

const char* council_role(const Json& node) {
  if (node.at("leader")) return "leader";
  return node.at("voter") ? "voter" : "";
}

void print_status(const Json& status) {
  const Json& nodes = status.at("nodes");
  const Json& shards = status.at("shards");
  fmt::print("Seen from {}: {}\n", status.at("name").is_null() ? "this node" : printable(status.at("name")),
             own_state(status));
  fmt::print("Nodes: {} of {} up\n",
             std::ranges::count_if(nodes, [](const Json& node) { return node.at("state") == "up"; }),
             nodes.size());
  fmt::print("Shards: {}, of which {} are being copied, {} wait for a node and {} are lost\n",
             printable(shards.at("total")), printable(shards.at("repairing")),
             printable(shards.at("waiting")), printable(shards.at("lost")));
  if (const int exposed = status.at("shards_in_one_domain"); exposed > 0)
    fmt::print("{} shards have all their copies in one domain, until the others have more machines or room\n",
               exposed);
  for (const Json& node : nodes) {
    if (const Json& why = node.at("relieved_because"); !why.is_null())
      fmt::print("{} is relieved of its shards: {}\n", printable(node.at("name")), printable(why));
  }
  for (const Json& name : status.at("saving_on")) {
    fmt::print(
        "Jobs are being paused by `keyspan shutdown --save` on {}; end that command to let them go on\n",
        printable(name));
  }
  fmt::print("\n");
  Table table({"NODE", "ADDRESS", "STATE", "COUNCIL", "HOMES", "COPIES", "MB", "PIDS", "DOMAIN"});
  for (const Json& node : nodes) {
    const uint32_t first = node.at("first_pid");
    const uint32_t count = node.at("pid_count");
    table.add({printable(node.at("name")), printable(node.at("address")), printable(node.at("state")),
               council_role(node), printable(node.at("heads")), printable(node.at("copies")),
               memory_cell(status.at("memory"), node.at("name")),
               count == 0 ? "" : fmt::format("{}-{}", first, first + count - 1),
               printable(node.at("domain"))});
  }
  table.print();
  print_memory(status.at("memory"));
  print_pages(status.at("pages"));
}

// A slow or lossy network is waited for. A known cut, or a repair that has stopped, is not.
std::chrono::milliseconds patience_for_pages(const Json& status) {
  const bool cut = status.at("leader").is_null() || status.at("shards").at("waiting") != 0 ||
                   refused_copies(status.at("memory")) > 0;
  return cut ? kBriefPatience : std::chrono::seconds(5);
}

void show_status(const StatusOptions& options) {
  const std::filesystem::path agent = options.target.run_dir();
  Json status = ask_agent(agent, {{"command", "status"}});
  const Json roll_call =
      ask_agent(agent, {{"command", "roll-call"}, {"patience_ms", kBriefPatience.count()}});
  status["memory"] = memory_of(roll_call);
  status["saving_on"] = Json::array();
  for (const auto& [name, activity] : roll_call.items()) {
    if (activity.value("saves_for_shutdown", false)) status["saving_on"].push_back(name);
  }
  status["pages"] = ask_pages(agent, patience_for_pages(status));
  if (!options.target.cluster_dir.empty())
    add_local_processes(LocalCluster::open(options.target.cluster_dir), status);
  if (options.json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    print_status(status);
  }
}

}  // namespace

void add_status(CLI::App& keyspan) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App* command =
      keyspan.add_subcommand("status", "Show the cluster's nodes, shards, and lost and hot pages");
  options->target.add_options(*command);
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([options] { show_status(*options); });
}

}  // namespace keyspan::cli
