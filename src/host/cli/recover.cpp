// keyspan recover: an operator's word, for what a cluster must not decide by itself.

#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

using namespace std::chrono_literals;

// The word holds for 3 s on each node that it passes to.
constexpr auto kElectionPatience = 8s;

// A leader whose voters are gone steps down, and is forgotten, within this time.
constexpr auto kLeaderLingers = 3s;

void force_council(const std::filesystem::path& agent, bool minority) {
  const Json word{{"command", "force-council"}, {"minority", minority}};
  Json status = ask_agent(agent, word);
  const auto sure_at = std::chrono::steady_clock::now() + kLeaderLingers;
  while (!status.at("leader").is_null() && std::chrono::steady_clock::now() < sure_at) {
    std::this_thread::sleep_for(100ms);
    status = ask_agent(agent, {{"command", "status"}});
    if (status.at("leader").is_null()) ask_agent(agent, word);  // the old leader ignored it
  }
  const auto deadline = std::chrono::steady_clock::now() + kElectionPatience;
  for (; status.at("leader").is_null(); status = ask_agent(agent, {{"command", "status"}})) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format(
          "no council has formed: {}.{}", printable(status.at("waiting_for")),
          minority
              ? ""
              : " This node may be the one that is cut off. If every node that does not answer is off, add "
                "--minority"));
    }
    std::this_thread::sleep_for(100ms);
  }
  fmt::print("The council has a leader; see `keyspan status`.\n");
}

// The council may first wait a minute to expel silent nodes.
constexpr auto kRebirthPatience = 90s;

void accept_loss(const Target& target) {
  const Json word{{"command", "accept-loss"}};
  Json answer = target.ask(word);
  const auto waiting = [&]() -> int { return answer.at("shards").at("waiting"); };
  if (answer.at("accepted").empty() && waiting() > 0) {
    throw std::runtime_error(
        fmt::format("no shard is lost yet, but {} wait for machines. Forget those that will not return, and "
                    "try again when "
                    "`keyspan status` shows lost shards",
                    waiting()));
  }
  // A segment that is made before they have started would count as one of those that lost pages.
  const auto deadline = std::chrono::steady_clock::now() + kRebirthPatience;
  std::set<int> lost;
  // The word is repeated, since a `forget` that was still on its way can lose more shards.
  for (; !answer.at("accepted").empty(); answer = target.ask(word)) {
    for (const int shard : answer["accepted"]) lost.insert(shard);
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          "shards are still lost. They start again when the council has heard from every node that runs "
          "programs, and enough nodes are up: see `keyspan status`");
    }
    std::this_thread::sleep_for(100ms);
  }
  fmt::print("{} lost shards have started again, and {} others wait for machines.\n", lost.size(), waiting());
}

}  // namespace

void add_recover(CLI::App& keyspan) {
  struct Options {
    Target target;
    std::string name;
    int32_t pid = 0;
    bool minority = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App* recover =
      keyspan.add_subcommand("recover", "Go on without machines or data that will not come back");
  recover->require_subcommand(1)->fallthrough();
  options->target.add_options(*recover);
  const auto add = [&](const char* name, const char* description, std::function<void()> action) {
    return recover->add_subcommand(name, description)->fallthrough()->callback(std::move(action));
  };
  const auto forget = [options] {
    options->target.ask({{"command", "forget"}, {"node", options->name}});
    fmt::print("The council has been asked; see `keyspan status`.\n");
  };
  add("forget", "Declare that an expelled node's memory is gone for good", forget)
      ->add_option("name", options->name, "The node's name or address")
      ->required();
  const auto let_go = [options] {
    options->target.ask({{"command", "let-go"}, {"pid", options->pid}});
    fmt::print(
        "It goes on once its other pages are saved. Its undo and detaches still wait for the pinned one.\n");
  };
  add("let-go", "Let a process of this node end although a page that it wrote stays pinned", let_go)
      ->add_option("pid", options->pid, "The process, as the agent's log names it")
      ->required();
  add_page_recovery(*recover, options->target);
  add("accept-loss", "Start lost shards again, empty: their keys become free",
      [options] { accept_loss(options->target); });
  add("force-council", "Restart the council from the voters that answer. The others must be off, not cut off",
      [options] { force_council(options->target.run_dir(), options->minority); })
      ->add_flag("--minority", options->minority, "Half or more of the other nodes are off too");
}

}  // namespace keyspan::cli
