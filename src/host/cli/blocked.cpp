// keyspan blocked: who waits for what, and who holds it.

#include <ctime>
#include <map>

#include "cli/commands.h"
#include "cli/table.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

struct Options {
  Target target;
  bool json = false;
};

// By semaphore, and by whether their ends would raise it. A process holds a semaphore if its end would move
// the value the way that the sleeper needs.
std::map<std::pair<int64_t, bool>, Json::array_t> holders_of(const Json& object) {
  std::map<std::pair<int64_t, bool>, Json::array_t> holders;
  for (const Json& holder : object.value("holders", Json::array())) {
    holders[{holder.at("semaphore"), holder.at("adjustment") > 0}].push_back(
        {{"pid", holder.at("pid")}, {"node", holder.at("node")}});
  }
  return holders;
}

Json list_sleepers(const Json& objects) {
  Json sleepers = Json::array();
  for (const Json& object : objects) {
    auto holders = holders_of(object);
    for (Json sleeper : object.value("sleepers", Json::array())) {
      sleeper.update(
          {{"kind", object.at("kind")},
           {"id", object.at("id")},
           {"key", object.at("key")},
           {"space", object.at("space")},
           {"seconds", std::max<int64_t>(std::time(nullptr) - sleeper.at("since").get<int64_t>(), 0)},
           {"holders", holders[{sleeper.at("which"), sleeper.at("awaits") == "increase"}]}});
      sleeper.erase("since");
      sleepers.push_back(std::move(sleeper));
    }
  }
  std::stable_sort(sleepers.begin(), sleepers.end(),
                   [](const Json& a, const Json& b) { return a.at("seconds") > b.at("seconds"); });
  return sleepers;
}

// Null for a process that has gone, that is on a silent node, or that is another user's.
void name_processes(Json& sleepers, const nlohmann::json& nodes) {
  for (Json& sleeper : sleepers) {
    sleeper.update({{"uid", nullptr}, {"user", nullptr}, {"command", nullptr}});
    const auto node =
        sleeper.at("node").is_null() ? nodes.end() : nodes.find(sleeper["node"].get<std::string>());
    if (node == nodes.end()) continue;
    const auto process = node->find(sleeper.at("pid").dump());
    if (process == node->end()) continue;
    const uid_t uid = process->at("uid");
    sleeper.update(
        {{"uid", uid}, {"user", user_name(uid)}, {"command", process->at("command").get<std::string>()}});
  }
}

// Those that run one command as one user and wait for the same thing. The order stays.
std::vector<std::vector<const Json*>> group_alike(const Json& sleepers) {
  std::vector<std::vector<const Json*>> groups;
  std::map<std::string, size_t> places;
  for (const Json& sleeper : sleepers) {
    Json likeness;
    for (const char* field : {"kind", "id", "awaits", "which", "except", "uid", "command"})
      likeness.push_back(sleeper.at(field));
    const auto [place, is_new] = places.emplace(likeness.dump(), groups.size());
    if (is_new) groups.emplace_back();
    groups[place->second].push_back(&sleeper);
  }
  return groups;
}

std::string process_text(const Json& process) {
  return fmt::format("{} on {}", printable(process.at("pid")), node_text(process.at("node")));
}

std::string wait_text(const Json& sleeper) {
  const std::string awaits = sleeper.at("awaits");
  const int64_t which = sleeper.at("which");
  if (awaits == "increase") return fmt::format("semaphore {} to rise", which);
  if (awaits == "zero") return fmt::format("semaphore {} to reach 0", which);
  if (awaits == "room") return "room to send";
  if (which == 0) return "any message";
  if (which < 0) return fmt::format("a message of type {} or lower", -static_cast<uint64_t>(which));
  return fmt::format("a message of {} {}", sleeper.at("except") ? "any type but" : "type", which);
}

std::string holder_text(const Json& sleeper) {
  const Json& holders = sleeper.at("holders");
  if (!holders.empty() || sleeper.at("last_pid") == 0)
    return first_few(holders, sleeper.at("holder_count"), process_text);
  return fmt::format("(last used by {} on {})", printable(sleeper["last_pid"]),
                     node_text(sleeper.at("last_node")));
}

void show_blocked(const Options& options) {
  const std::filesystem::path agent = options.target.run_dir();
  Json sleepers = list_sleepers(ask_objects(agent, "sleepers"));
  if (!sleepers.empty())
    name_processes(sleepers, nlohmann::json(ask_as_user(agent, {{"command", "callers"}})));
  if (options.json) return fmt::print("{}\n", sleepers.dump(2));
  if (sleepers.empty()) return fmt::print("No call is blocked.\n");
  const auto shown = [](const Json& name) { return name.is_null() ? "?" : printable(name); };
  Table table({"CALLS", "USER", "COMMAND", "SECONDS", "OBJECT", "KEY", "WAITS FOR", "HELD BY", "PIDS"});
  for (const std::vector<const Json*>& group : group_alike(sleepers)) {
    const Json& oldest = *group.front();
    table.add({std::to_string(group.size()), shown(oldest.at("user")), shown(oldest.at("command")),
               printable(oldest.at("seconds")),
               printable(oldest.at("kind")) + " " + printable(oldest.at("id")), key_text(oldest),
               wait_text(oldest), holder_text(oldest),
               first_few(group, group.size(), [](const Json* sleeper) { return process_text(*sleeper); })});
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
