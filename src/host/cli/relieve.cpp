// keyspan relieve: takes a node's shards, and leaves its programs alone.

#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

constexpr std::chrono::seconds kAcceptancePatience{10};
constexpr std::chrono::seconds kMovePatience{30};

struct RelieveOptions {
  Target target;
  std::optional<std::string> name;
  bool cancel = false;
};

void relieve(const RelieveOptions& options) {
  using std::chrono::steady_clock;
  if (!options.name && !options.target.cluster_dir.empty() && !options.target.node)
    throw std::runtime_error("say which node to relieve: give its name, or --node");
  const std::filesystem::path agent = options.target.run_dir();
  Json request{{"command", "relieve"}, {"cancel", options.cancel}};
  if (options.name) request["node"] = *options.name;
  Json state = ask_agent(agent, request);
  const std::string name = printable(state.at("name"));
  const auto ask_again = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    state = ask_agent(agent, request);
  };

  for (const auto deadline = steady_clock::now() + kAcceptancePatience; !state.at("accepted"); ask_again()) {
    if (steady_clock::now() < deadline) continue;
    throw std::runtime_error(
        options.cancel
            ? "the council has not answered; see `keyspan status`"
            : "the council has not agreed: it is out of reach, the other nodes are short of memory, "
              "or they lack a failure domain; see `keyspan status`");
  }
  if (options.cancel) return fmt::print("{} takes shards\n", name);

  request["asks"] = false;
  auto moved_at = steady_clock::now();
  while (state.at("copies") != 0) {
    const Json before = state.at("copies");
    ask_again();
    if (!state.at("accepted"))
      throw std::runtime_error(
          fmt::format("the council has ended the relief of {}; its leader's log says why", name));
    if (state.at("copies") != before) moved_at = steady_clock::now();
    if (steady_clock::now() > moved_at + kMovePatience) {
      throw std::runtime_error(
          fmt::format("{} is relieved, but its last {} shards do not move; see `keyspan status`", name,
                      printable(state.at("copies"))));
    }
  }
  fmt::print("{} holds no shard\n", name);
}

}  // namespace

void add_relieve(CLI::App& keyspan) {
  auto options = std::make_shared<RelieveOptions>();
  CLI::App* command =
      keyspan.add_subcommand("relieve", "Move a node's shards away, and let it go on running programs");
  options->target.add_options(*command);
  command
      ->add_option_function<std::string>(
          "name", [options](const std::string& name) { options->name = name; },
          "The node's name or address (default: this node)")
      ->check([](const std::string& name) { return name.empty() ? "it is empty" : ""; });
  command->add_flag("--cancel", options->cancel, "Give it shards again, whoever relieved it");
  command->callback([options] { relieve(*options); });
}

}  // namespace keyspan::cli
