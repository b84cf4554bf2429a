#include <fmt/format.h>

#include <csignal>
#include <set>
#include <thread>

#include "base/time.h"
#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/local_network.h"
#include "os/pidfd.h"

namespace keyspan::cli {
namespace {

struct DrillOptions {
  std::filesystem::path dir;
  int node = 0;
  bool wipe = false;
  std::vector<int> side;
  std::vector<int> other_side;
  bool one_way = false;
};

void signal_agent(const LocalCluster& cluster, int node, int signal) {
  const warden::LiveProcess agent = cluster.agent(cluster.checked(node));
  if (!agent)
    throw std::runtime_error(fmt::format("node {0} is not running; use `keyspan drill restart {0}`", node));
  os::must(os::send_signal(agent.pidfd.get(), signal), "cannot signal the agent");
}

// Unplugged first, so that the resets of its closing sockets reach nobody.
void crash(const LocalCluster& cluster, const DrillOptions& options) {
  set_unplugged(LocalCluster::ip(cluster.checked(options.node)), true);
  cluster.kill_nodes({options.node});
}

// Returns once the agent answers. Whether it is admitted depends on the rest of the cluster.
void restart(const LocalCluster& cluster, const DrillOptions& options) {
  const int node = options.node;
  crash(cluster, options);
  if (options.wipe) std::filesystem::remove_all(cluster.data_dir(node));
  set_unplugged(LocalCluster::ip(node), false);
  cluster.start_agent(node);
  for (const auto deadline = std::chrono::steady_clock::now() + 60s;
       !try_status(cluster.run_dir(node), 1s);) {
    if (!cluster.agent(node) || std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("node {} did not start: {}", node, cluster.last_words(node)));
    }
    std::this_thread::sleep_for(5ms);
  }
}

std::vector<std::string> addresses(const LocalCluster& cluster, const std::vector<int>& nodes) {
  std::vector<std::string> result;
  for (const int node : std::set(nodes.begin(), nodes.end()))
    result.push_back(LocalCluster::ip(cluster.checked(node)));
  return result;
}

std::vector<int> all_but(const LocalCluster& cluster, const std::vector<int>& excepted) {
  std::vector<int> nodes;
  for (int node = 0; node < cluster.size(); ++node) {
    if (std::ranges::count(excepted, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

void cut_sides(const LocalCluster& cluster, const DrillOptions& options) {
  const std::vector<int> other =
      options.other_side.empty() ? all_but(cluster, options.side) : options.other_side;
  if (other.empty())
    throw std::runtime_error("no node is left on the other side; to cut every link, use `blackout`");
  cut(addresses(cluster, options.side), addresses(cluster, other), !options.one_way);
}

void blackout(const LocalCluster& cluster, const DrillOptions& /*options*/) {
  const std::vector<std::string> all = addresses(cluster, all_but(cluster, {}));
  cut(all, all, false);
}

}  // namespace

void add_drill(CLI::App& keyspan) {
  auto options = std::make_shared<DrillOptions>();
  CLI::App* drill = keyspan.add_subcommand("drill", "Put a fault into a local cluster, or take it out");
  drill->add_option("--dir", options->dir, "The cluster's folder")->required();
  drill->require_subcommand(1)->fallthrough();

  using Action = void (*)(const LocalCluster&, const DrillOptions&);
  const auto add = [&](const char* name, const char* help, Action action) {
    return drill->add_subcommand(name, help)->callback([options, action] {
      const LocalCluster cluster = LocalCluster::open(options->dir);
      cluster.enter_network();
      action(cluster, *options);
    });
  };
  const auto add_for_node = [&](const char* name, const char* help, Action action) {
    CLI::App* command = add(name, help, action);
    command->add_option("NODE", options->node, "From 0")->required();
    return command;
  };

  add_for_node("crash", "Cut a node's power: it and its programs vanish, and it is silent until restarted",
               crash);
  add_for_node("restart", "Start a node again, crashing it first if it runs", restart)
      ->add_flag("--wipe", options->wipe, "With an empty disk");
  add_for_node("pause", "Stop a node's agent; its warden freezes the programs as the lease runs out",
               [](const LocalCluster& cluster, const DrillOptions& given) {
                 signal_agent(cluster, given.node, SIGSTOP);
               });
  add_for_node("resume", "Let a paused agent go on",
               [](const LocalCluster& cluster, const DrillOptions& given) {
                 signal_agent(cluster, given.node, SIGCONT);
               });
  CLI::App* cut = add("cut", "Drop the packets between some nodes and the rest; cuts add up", cut_sides);
  cut->add_option("NODES", options->side, "Such as 1,2; they still reach each other")
      ->required()
      ->delimiter(',');
  cut->add_option("--from", options->other_side, "Cut them from these nodes only")->delimiter(',');
  cut->add_flag("--one-way", options->one_way, "Drop only what NODES send");
  add("blackout", "Cut every node from every other", blackout);
  add("heal", "End all cuts", [](const LocalCluster&, const DrillOptions&) { heal_cuts(); });
}

}  // namespace keyspan::cli
