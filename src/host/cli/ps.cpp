// keyspan ps: the processes of all nodes.

#include <map>

#include "cli/commands.h"
#include "cli/table.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

struct PsOptions {
  Target target;
  std::string space;
  std::optional<int32_t> ancestor;
  bool json = false;
};

using Processes = std::map<int32_t, Json>;

bool descends_from(int32_t pid, int32_t ancestor, const Processes& all) {
  // The nodes answered at different moments, so the parents may form a loop.
  for (size_t left = all.size(); pid != ancestor && left > 0 && all.contains(pid); --left)
    pid = all.at(pid).at("parent");
  return pid == ancestor;
}

void print(const Json& processes) {
  Table table({"PID", "PPID", "NODE", "USER", "SPACE", "STATE", "CPU SECONDS", "COMMAND"});
  for (const Json& process : processes) {
    Table::Row row;
    for (const char* field : {"pid", "parent", "node", "user", "space", "state", "cpu_seconds", "command"})
      row.push_back(printable(process.at(field)));
    table.add(std::move(row));
  }
  table.print();
}

void show_processes(const PsOptions& options) {
  Processes all;
  std::vector<std::string> silent;
  const Json answers = ask_as_user(options.target.run_dir(), {{"command", "processes"}});
  for (const auto& [node, answer] : answers.items()) {
    if (answer.is_null()) silent.push_back(printable(node));
    for (Json process : answer.is_null() ? Json::array() : answer.value("processes", Json::array())) {
      process.update({{"node", node}, {"user", user_name(process.at("uid"))}});
      all[process.at("pid")] = process;
    }
  }
  Json shown = Json::array();
  for (const auto& [pid, process] : all) {
    if ((options.space.empty() || process.at("space") == options.space) &&
        (!options.ancestor || descends_from(pid, *options.ancestor, all)))
      shown.push_back(process);
  }
  options.json ? fmt::print("{}\n", shown.dump(2)) : print(shown);
  if (!silent.empty())
    fmt::print(stderr, "keyspan: no answer came from {}; see `keyspan status`\n",
               first_few(silent, silent.size(), std::identity()));
}

}  // namespace

void add_ps(CLI::App& keyspan) {
  auto options = std::make_shared<PsOptions>();
  CLI::App* command = keyspan.add_subcommand("ps", "List the processes of all nodes");
  options->target.add_options(*command);
  command->add_option("--space", options->space, "Only those in this key space")->check(space_name());
  command->add_option("--job", options->ancestor, "Only the process with this pid, and its descendants")
      ->check(CLI::Range(2, INT32_MAX).description(""))
      ->type_name("PID");
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([options] { show_processes(*options); });
}

}  // namespace keyspan::cli
