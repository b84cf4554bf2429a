// keyspan init: founds a new cluster.

#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

using namespace std::chrono_literals;

// The other agents may still be starting.
constexpr auto kPatience = 30s;

void init(const Target& target) {
  const std::filesystem::path agent = target.run_dir();
  const Json word{{"command", "init"}};
  Json status = ask_agent(agent, word);
  if (status.at("map_version") != 0 || !status.at("leader").is_null())
    return fmt::print("The cluster exists already; see `keyspan status`.\n");
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  for (; status.at("leader").is_null(); status = ask_agent(agent, word)) {
    if (std::chrono::steady_clock::now() > deadline)
      throw std::runtime_error("no council has formed: " + printable(status.at("waiting_for")));
    std::this_thread::sleep_for(100ms);
  }
  fmt::print("The council has a leader; see `keyspan status`.\n");
}

}  // namespace

void add_init(CLI::App& keyspan) {
  auto target = std::make_shared<Target>();
  CLI::App* command =
      keyspan.add_subcommand("init", "Found a new cluster, once the agents that `council` lists are running");
  target->add_options(*command);
  command->callback([target] { init(*target); });
}

}  // namespace keyspan::cli
