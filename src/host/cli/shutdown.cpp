// keyspan shutdown: stops every node.

#include <fmt/ranges.h>

#include <thread>

#include "cli/commands.h"
#include "cli/snapshot.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kShutdownPatience = 60s;

void shut_down(const Target& target, const std::optional<std::string>& folder) {
  const std::filesystem::path agent = target.run_dir();
  std::optional<SnapshotLink> keeps_still;
  Json order{{"command", "shutdown"}};
  if (folder) {
    ask_agent(agent, {{"command", "status"}});  // which only root may
    order["saved"] = save_cluster(keeps_still.emplace(agent), agent, *folder);
  }
  const Json outcome = ask_agent(agent, order, kShutdownPatience);
  while (try_status(agent, kShutdownPatience)) std::this_thread::sleep_for(100ms);
  const int stopped = outcome.at("stopped");
  fmt::print("{} {} shut down\n", stopped, stopped == 1 ? "node has" : "nodes have");
  if (!outcome.at("knows_nodes")) {
    throw std::runtime_error(
        "this node had not joined, so it told no other; run `keyspan shutdown` wherever an agent still runs");
  }
  std::vector<std::string> silent;
  for (const Json& name : outcome.at("silent")) silent.push_back(printable(name));
  if (!silent.empty()) {
    throw std::runtime_error(
        fmt::format("no answer came from {}; run `keyspan shutdown` wherever an agent still runs",
                    fmt::join(silent, ", ")));
  }
  if (folder && !outcome.at("stayed_still"))
    throw std::runtime_error(
        "this node lost its lease as it stopped, so the snapshot may miss the jobs' last calls");
}

}  // namespace

void add_shutdown(CLI::App& keyspan) {
  auto target = std::make_shared<Target>();
  CLI::App* command = keyspan.add_subcommand(
      "shutdown", "Stop every node of the cluster, which kills all programs and ends all objects");
  target->add_options(*command);
  auto folder = std::make_shared<std::optional<std::string>>();
  command->add_option("--save", *folder, "First save every key space there; if that fails, nothing stops")
      ->type_name("FOLDER");
  command->callback([target, folder] { shut_down(*target, *folder); });
}

}  // namespace keyspan::cli
