#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "warden/warden.h"

namespace keyspan::cli {
namespace {

using Clock = std::chrono::steady_clock;

struct UpOptions {
  int nodes = 0;
  int voters = 0;
  int domains = 0;
  std::filesystem::path dir;
  std::string config_file;
  Weather weather;
};

int usual_voters(int nodes) {
  if (nodes < 3) return 1;
  return nodes < 16 ? 3 : 5;
}

std::string config_text(const UpOptions& options) {
  std::stringstream text;
  if (!options.config_file.empty()) text << std::ifstream(options.config_file).rdbuf();
  return text.str();
}

// What a node with this status still waits for; nothing once it serves and sees a whole cluster at rest.
std::string waits_for(const std::optional<Json>& status, int nodes) {
  if (!status) return "its agent to answer";
  if (!status->at("serving") || status->at("frozen"))
    return "a lease (" + printable(status->at("waiting_for")) + ")";
  const auto is_up = [](const Json& node) { return node.at("state") == "up"; };
  if (const int up = std::ranges::count_if(status->at("nodes"), is_up); up < nodes) {
    return fmt::format("{} more nodes", nodes - up);
  }
  const Json& shards = status->at("shards");
  if (shards.at("repairing") != 0 || shards.at("waiting") != 0 || shards.at("lost") != 0)
    return "shards " + shards.dump();
  return "";
}

void check_agents_live(const LocalCluster& cluster, int first) {
  for (int node = first; node < cluster.size(); ++node) {
    if (cluster.agent(node)) continue;
    throw std::runtime_error(
        fmt::format("node {} stopped as it started: {}", node, cluster.last_words(node)));
  }
}

void await_service(const LocalCluster& cluster) {
  const Clock::time_point deadline = Clock::now() + 60s + cluster.size() * 1s;
  for (int node = 0; node < cluster.size();) {
    const std::string need = waits_for(try_status(cluster.run_dir(node), 5s), cluster.size());
    if (need.empty()) {
      ++node;
      continue;
    }
    check_agents_live(cluster, 0);
    if (Clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("node {} still waits for {}; see {:?}", node, need, cluster.log_file(node).string()));
    }
    std::this_thread::sleep_for(10ms + cluster.size() * 200us);
  }
}

void up(UpOptions options) {
  if (options.voters == 0) options.voters = usual_voters(options.nodes);
  if (options.voters > options.nodes)
    throw std::runtime_error("the council cannot be larger than the cluster");
  warden::check_machine();
  // An agent takes a council of one to mean a cluster of one.
  const int copies = options.voters == 1 && options.nodes > 1 ? 2 : 0;
  const LocalCluster cluster = LocalCluster::create(
      options.dir, {options.nodes, options.voters, options.domains, copies}, config_text(options));
  try {
    if (options.weather.delay_ms > 0 || options.weather.loss > 0) cluster.set_weather(options.weather);
    for (int node = 0; node < cluster.size(); ++node) cluster.start_agent(node, true);
    await_service(cluster);
  } catch (const std::exception&) {
    cluster.stop();  // the logs stay until `down` or the next `up`
    throw;
  }
  fmt::print("{} {} up in {}\n", options.nodes, options.nodes == 1 ? "node is" : "nodes are",
             options.dir.string());
}

// The node takes its share of the shards afterwards, in the background.
void grow(const std::filesystem::path& dir) {
  const LocalCluster cluster = LocalCluster::grow(dir);
  const int node = cluster.size() - 1;
  cluster.start_agent(node);
  for (const Clock::time_point deadline = Clock::now() + 60s;; std::this_thread::sleep_for(10ms)) {
    const std::optional<Json> status = try_status(cluster.run_dir(node), 5s);
    if (status && status->at("serving")) break;
    check_agents_live(cluster, node);
    if (Clock::now() > deadline) {
      throw std::runtime_error(fmt::format("node {} still waits for {}", node, waits_for(status, 0)));
    }
  }
  fmt::print("node {} has joined\n", node);
}

}  // namespace

void add_grow(CLI::App& keyspan) {
  auto dir = std::make_shared<std::filesystem::path>();
  CLI::App* command =
      keyspan.add_subcommand("grow", "Add a node to a local cluster, and return when it serves");
  command->add_option("--dir", *dir, "The cluster's folder")->required();
  command->callback([dir] { grow(*dir); });
}

void add_up(CLI::App& keyspan) {
  auto options = std::make_shared<UpOptions>();
  CLI::App* command =
      keyspan.add_subcommand("up", "Start a cluster on this machine, and return when it serves");
  command->add_option("--nodes", options->nodes, "How many nodes")
      ->required()
      ->check(CLI::Range(1, LocalCluster::kMaxNodes));
  command->add_option("--dir", options->dir, "A folder for its key, logs and sockets")->required();
  command->add_option("--config", options->config_file, "A TOML file of settings for every node")
      ->check(CLI::ExistingFile);
  command
      ->add_option("--voters", options->voters,
                   "The council's size (default: 1 below 3 nodes, 3 below 16, else 5)")
      ->check(CLI::IsMember({1, 3, 5}));
  command->add_option("--domains", options->domains, "Deal the nodes into so many failure domains")
      ->check(CLI::Range(1, LocalCluster::kMaxNodes));
  command->add_option("--delay-ms", options->weather.delay_ms, "Delay each packet, as a real network does")
      ->check(CLI::Range(0.0, 100.0));
  command->add_option("--loss", options->weather.loss, "Lose this percentage of the packets")
      ->check(CLI::Range(0.0, 10.0));
  command->callback([options] { up(*options); });
}

}  // namespace keyspan::cli
