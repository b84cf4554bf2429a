// keyspan drain: retires a node with nothing lost.

#include <fmt/format.h>
#include <sys/stat.h>

#include <thread>

#include "cli/commands.h"
#include "cli/table.h"
#include "cli/target.h"
#include "os/fd.h"

namespace keyspan::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kCancelPatience = 30s;

struct DrainOptions {
  Target target;
  std::optional<std::string> name;
  bool no_wait = false;
  bool shards_only = false;
  bool cancel = false;
};

Json begin(const DrainOptions& options, const std::filesystem::path& agent) {
  Json request{{"command", "drain"}, {"shards_only", options.shards_only}, {"cancel", options.cancel}};
  if (options.name) request["node"] = *options.name;
  if (!options.no_wait && !options.shards_only) {
    struct stat own{};
    os::must(stat("/proc/self/ns/pid", &own), "cannot find this session's pid namespace");
    request["waits_in_pid_namespace"] = own.st_ino;
  }
  return ask_agent(agent, request);
}

const char* awaited(const Json& drain) {
  if (!drain.at("accepted")) return "its turn, or for other nodes to take its shards";
  if (drain.at("copies") != 0) return "its shards to move";
  return drain.at("has_programs") ? "its programs to end and their pages to be saved"
                                  : "the council to do without it";
}

// Such as ": 40012 migworker, 40013 migworker". A drain goes on even if the node does not list them.
std::string programs_of(const std::filesystem::path& agent, const Json& drain) try {
  if (!drain.at("accepted") || drain.at("copies") != 0) return "";
  const Json nodes = ask_as_user(agent, {{"command", "processes"}});
  const Json& processes = nodes.at(drain.at("name").get<std::string>()).at("processes");
  if (processes.empty()) return "";
  return ": " + first_few(processes, processes.size(), [](const Json& process) {
           return printable(process.at("pid")) + " " + printable(process.at("command"));
         });
} catch (const std::exception&) {
  return "";
}

void await_cancellation(const DrainOptions& options, const std::filesystem::path& agent, Json drain) {
  const auto deadline = std::chrono::steady_clock::now() + kCancelPatience;
  for (; drain.value("draining", true); drain = begin(options, agent)) {
    if (std::chrono::steady_clock::now() > deadline)
      throw std::runtime_error("the council has not answered, and the drain is called off when it does");
    std::this_thread::sleep_for(100ms);
  }
  fmt::print("{} is not draining\n", printable(drain.at("name")));
}

void drain(const DrainOptions& options) {
  if (!options.name && !options.target.cluster_dir.empty() && !options.target.node) {
    throw std::runtime_error("say which node to drain: give its name, or --node");
  }
  const std::filesystem::path agent = options.target.run_dir();
  Json drain = begin(options, agent);
  if (drain.contains("outside")) {
    if (options.shards_only) return fmt::print("this node holds no shard\n");
    throw std::runtime_error("this node is not in a cluster");
  }
  if (options.cancel) return await_cancellation(options, agent, drain);
  const std::string name = printable(drain.at("name"));
  std::string_view said;
  for (int turn = 1; !drain.at("drained"); ++turn) {
    if (drain.at("accepted") && options.no_wait) return;
    if (drain.at("accepted") && options.shards_only && drain.at("copies_awaited") == 0) break;
    if (!drain.at("stalled").is_null()) {
      throw std::runtime_error(
          fmt::format("{} has not drained, and holds copies of {} shards: {}; see `keyspan status`", name,
                      printable(drain.at("copies")), printable(drain["stalled"])));
    }
    if (turn % 20 == 0 && std::exchange(said, awaited(drain)) != awaited(drain))
      fmt::print(stderr, "waiting for {}{}\n", said, programs_of(agent, drain));
    std::this_thread::sleep_for(100ms);
    try {
      drain = ask_agent(
          agent,
          {{"command", "drain-progress"}, {"id", drain.at("id")}, {"shards_only", options.shards_only}});
    } catch (const std::runtime_error&) {
      // The agent that was asked ends with its node, and leaves word if that was the drain's doing.
      if (drain.at("is_self") && std::filesystem::exists(agent / admin::kDrainedFile)) break;
      throw;
    }
  }
  fmt::print("{} {}\n", name, options.shards_only ? "holds no shard" : "has drained");
}

}  // namespace

void add_drain(CLI::App& keyspan) {
  auto options = std::make_shared<DrainOptions>();
  CLI::App* command =
      keyspan.add_subcommand("drain", "Move a node's shards away, let its programs end, and stop its agent");
  options->target.add_options(*command);
  command
      ->add_option_function<std::string>(
          "name", [options](const std::string& name) { options->name = name; },
          "The node's name or address (default: this node)")
      ->check([](const std::string& name) { return name.empty() ? "it is empty" : ""; });
  command->add_flag("--no-wait", options->no_wait, "Return once the drain has begun");
  command
      ->add_flag("--shards-only", options->shards_only,
                 "Return once its shards have moved, though programs still run")
      ->excludes("--no-wait");
  command
      ->add_flag("--cancel", options->cancel, "Call the drain off: the node takes programs and shards again")
      ->excludes("--no-wait", "--shards-only");
  command->callback([options] { drain(*options); });
}

}  // namespace keyspan::cli
