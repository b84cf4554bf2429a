// keyspan blocked: who waits for what, and who holds it.

#include <ctime>

#include "cli/commands.h"
#include "cli/table.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

struct Options {
  Target target;
  bool json = false;
};

// A process holds a semaphore if its end would move the value the way that the sleeper needs.
Json holders_for(const Json& sleeper, const Json& object) {
  Json holders = Json::array();
  for (const Json& holder : object.value("holders", Json::array())) {
    const bool end_raises = holder.at("adjustment") > 0;
    if (holder.at("semaphore") == sleeper.at("which") && end_raises == (sleeper.at("awaits") == "increase")) {
      holders.push_back({{"pid", holder.at("pid")}, {"node", holder.at("node")}});
    }
  }
  return holders;
}

Json list_sleepers(const Json& objects) {
  Json sleepers = Json::array();
  for (const Json& object : objects) {
    for (Json sleeper : object.value("sleepers", Json::array())) {
      sleeper.update(
          {{"kind", object.at("kind")},
           {"id", object.at("id")},
           {"key", object.at("key")},
           {"space", object.at("space")},
           {"seconds", std::max<int64_t>(std::time(nullptr) - sleeper.at("since").get<int64_t>(), 0)},
           {"holders", holders_for(sleeper, object)}});
      sleeper.erase("since");
      sleepers.push_back(std::move(sleeper));
    }
  }
  std::stable_sort(sleepers.begin(), sleepers.end(),
                   [](const Json& a, const Json& b) { return a.at("seconds") > b.at("seconds"); });
  return sleepers;
}

std::string wait_text(const Json& sleeper) {
  const std::string awaits = sleeper.at("awaits");
  const int64_t which = sleeper.at("which");
  if (awaits == "increase") return fmt::format("semaphore {} to rise", which);
  if (awaits == "zero") return fmt::format("semaphore {} to reach 0", which);
  if (awaits == "room") return "room to send";
  return which == 0 ? "any message" : fmt::format("a message of type {}", which);
}

std::string holder_text(const Json& sleeper) {
  constexpr size_t kMostShown = 3;
  const Json& holders = sleeper.at("holders");
  std::vector<std::string> names;
  for (size_t i = 0; i < std::min(holders.size(), kMostShown); ++i) {
    names.push_back(
        fmt::format("{} on {}", printable(holders[i].at("pid")), node_text(holders[i].at("node"))));
  }
  if (holders.size() > kMostShown) names.push_back(fmt::format("{} more", holders.size() - kMostShown));
  if (!names.empty() || sleeper.at("last_pid") == 0) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("(last used by {} on {})", printable(sleeper["last_pid"]),
                     node_text(sleeper.at("last_node")));
}

void show_blocked(const Options& options) {
  const Json sleepers = list_sleepers(ask_objects(options.target.run_dir()));
  if (options.json) return fmt::print("{}\n", sleepers.dump(2));
  if (sleepers.empty()) return fmt::print("No call is blocked.\n");
  Table table({"PID", "NODE", "SECONDS", "OBJECT", "KEY", "WAITS FOR", "HELD BY"});
  for (const Json& sleeper : sleepers) {
    table.add({printable(sleeper.at("pid")), node_text(sleeper.at("node")), printable(sleeper.at("seconds")),
               printable(sleeper.at("kind")) + " " + printable(sleeper.at("id")), key_text(sleeper),
               wait_text(sleeper), holder_text(sleeper)});
  }
  table.print();
}

}  // namespace

void add_blocked(CLI::App& keyspan) {
  auto options = std::make_shared<Options>();
  CLI::App* command = keyspan.add_subcommand("blocked", "Show who waits for what, and who holds it");
  options->target.add_options(*command);
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([options] { show_blocked(*options); });
}

}  // namespace keyspan::cli
