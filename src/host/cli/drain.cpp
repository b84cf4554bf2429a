// keyspan drain: retires a node with nothing lost.

#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

using namespace std::chrono_literals;

// With --shards-only: shards that stand still for so long have nowhere to go, as when every node is stopping.
constexpr auto kStallPatience = 30s;

struct Options {
  Target target;
  std::string name;
  bool no_wait = false;
  bool shards_only = false;
};

const Json* find_node(const Json& status, const std::string& name) {
  for (const Json& node : status.at("nodes")) {
    if (node.at("name") == name || node.at("address") == name) return &node;
  }
  return nullptr;
}

// The council may need this node to finish the other drains, so they count too.
int copies_to_move(const Json& status, const Json& self) {
  int copies = 0;
  for (const Json& node : status.at("nodes")) {
    if (&node == &self || node.at("state") == "draining") copies += node.at("copies").get<int>();
  }
  return copies;
}

void drain(const Options& options) {
  const bool unnamed = options.name.empty();
  if (unnamed && !options.target.cluster_dir.empty() && !options.target.node) {
    throw std::runtime_error("say which node to drain: give its name, or --node");
  }
  const std::filesystem::path agent = options.target.run_dir();
  Json status = ask_agent(agent, {{"command", "status"}});
  if (unnamed && status.at("name").is_null()) throw std::runtime_error("this node is not in a cluster");
  const std::string name = unnamed ? status["name"].get<std::string>() : options.name;
  status = ask_agent(agent, {{"command", "drain"}, {"node", name}});
  const bool asks_itself = find_node(status, name)->at("name") == status.at("name");
  const Json id = find_node(status, name)->at("id");
  if (options.no_wait) return;

  std::string said;
  int copies = -1;
  auto moved_at = std::chrono::steady_clock::now();
  for (int turn = 1;; ++turn) {
    std::this_thread::sleep_for(100ms);
    try {
      status = ask_agent(agent, {{"command", "status"}});
    } catch (const std::runtime_error&) {
      // The agent that was asked ends with its node, and leaves word if that was the drain's doing.
      if (asks_itself && std::filesystem::exists(agent / admin::kDrainedFile)) break;
      throw;
    }
    const Json* node = find_node(status, name);
    if (node == nullptr || node->at("id") != id) break;
    if (options.shards_only) {
      const auto now = std::chrono::steady_clock::now();
      const int left = copies_to_move(status, *node);
      if (std::exchange(copies, left) != left) moved_at = now;
      if (copies == 0) return fmt::print("{} holds no shard\n", printable(name));
      if (now - moved_at > kStallPatience) {
        throw std::runtime_error(fmt::format("{} shards are not moving; see `keyspan status`", copies));
      }
    }
    const std::string need = node->at("copies") != 0 ? "its shards to move" : "its programs to end";
    if (turn % 20 == 0 && std::exchange(said, need) != need) fmt::print(stderr, "waiting for {}\n", need);
  }
  fmt::print("{} has drained\n", printable(name));
}

}  // namespace

void add_drain(CLI::App& keyspan) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      keyspan.add_subcommand("drain", "Move a node's shards away, let its programs end, and stop its agent");
  options->target.add_options(*command);
  command->add_option("name", options->name, "The node's name or address (default: this node)");
  command->add_flag("--no-wait", options->no_wait, "Return once the drain has been asked for");
  command
      ->add_flag("--shards-only", options->shards_only,
                 "Return once its shards have moved, though programs still run")
      ->excludes("--no-wait");
  command->callback([options] { drain(*options); });
}

}  // namespace keyspan::cli
