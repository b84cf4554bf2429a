// keyspan space: lists, makes, shares and removes key spaces. Any user may; the cluster checks who asks.

#include <absl/strings/numbers.h>
#include <grp.h>
#include <pwd.h>

#include "cli/commands.h"
#include "cli/table.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

// Each of these may have to wait for a node's expulsion.
constexpr std::chrono::seconds kPatience{30};

struct Options {
  Target target;
  std::string name;
  std::optional<std::string> owner;
  std::string holder;
  std::vector<std::string> users;
  std::vector<std::string> groups;
  bool nobody = false;
  bool if_exists = false;
  bool json = false;

  Json ask(const Json& request) const {
    return ask_agent(target.run_dir(), request, kPatience, admin::kUsersSocket);
  }
};

uint32_t number_in(const std::string& text, std::string_view what) {
  uint32_t id = 0;
  if (!absl::SimpleAtoi(text, &id)) throw std::runtime_error(fmt::format("there is no {} {:?}", what, text));
  return id;
}

uint32_t user_id(const std::string& user) {
  const passwd* account = getpwnam(user.c_str());
  return account != nullptr ? account->pw_uid : number_in(user, "user");
}

uint32_t group_id(const std::string& name) {
  const group* entry = getgrnam(name.c_str());
  return entry != nullptr ? entry->gr_gid : number_in(name, "group");
}

std::string user_text(const Json& uid) {
  if (uid.is_null()) return "-";
  const passwd* account = getpwuid(uid);
  return printable(account != nullptr ? Json(account->pw_name) : uid);
}

std::string guests_text(const Json& space) {
  if (space.at("owner").is_null()) return "everyone";
  std::vector<std::string> guests;
  for (const Json& uid : space.at("users")) guests.push_back(user_text(uid));
  for (const Json& gid : space.at("groups")) {
    const group* entry = getgrgid(gid);
    guests.push_back("@" + printable(entry != nullptr ? Json(entry->gr_name) : gid));
  }
  return fmt::format("{}", fmt::join(guests, ","));
}

bool is_partly_counted(const Json& space) { return space.value("silent_shards", 0) != 0; }

std::string memory_text(const Json& space) {
  return fmt::format("{:.1f}{}", space.at("memory_bytes").get<double>() / (1 << 20),
                     is_partly_counted(space) ? "+" : "");
}

void list(const Options& options) {
  const Json spaces = options.ask({{"command", "list-spaces"}}).at("spaces");
  if (options.json) return fmt::print("{}\n", spaces.dump(2));
  Table table({"SPACE", "OWNER", "SETS", "QUEUES", "SEGMENTS", "SLEEPERS", "MEMORY MB", "ALLOWS"});
  for (const Json& space : spaces) {
    table.add({printable(space.at("name")), user_text(space.at("owner")), printable(space.at("sets")),
               printable(space.at("queues")), printable(space.at("segments")),
               printable(space.at("sleepers")), memory_text(space), guests_text(space)});
  }
  table.print();
  if (std::ranges::any_of(spaces, is_partly_counted))
    fmt::print("\n+ leaves out the pages of shards that did not answer in time; see `keyspan status`.\n");
}

void create(const Options& options) {
  options.ask({{"command", "create-space"},
               {"name", options.name},
               {"holder", options.holder},
               {"owner", options.owner ? user_id(*options.owner) : geteuid()}});
}

void allow(const Options& options) {
  Json request{{"command", "allow-space"}, {"name", options.name}};
  for (const std::string& user : options.users) request["users"].push_back(user_id(user));
  for (const std::string& group : options.groups) request["groups"].push_back(group_id(group));
  options.ask(request);
}

void remove(const Options& options) {
  options.ask({{"command", "remove-space"}, {"name", options.name}, {"if_exists", options.if_exists}});
}

void release(const Options& options) {
  options.ask({{"command", "release-space"},
               {"name", options.name},
               {"holder", options.holder},
               {"if_exists", true}});
}

}  // namespace

void add_space(CLI::App& keyspan) {
  auto options = std::make_shared<Options>();
  CLI::App* space = keyspan.add_subcommand("space", "List, make, share or remove key spaces");
  options->target.add_options(*space);
  space->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, void (*action)(const Options&)) {
    CLI::App* command = space->add_subcommand(name, help)->fallthrough();
    command->callback([options, action] { action(*options); });
    if (action != list)
      command->add_option("name", options->name, "The space")->required()->check(space_name());
    return command;
  };
  add("list", "Show the spaces that you may enter, with their objects and memory", list)
      ->add_flag("--json", options->json, "Print JSON");
  CLI::App* creation = add(
      "create", "Make a space, unless its owner has it already. `keyspan run --space` does this too", create);
  creation->add_option("--owner", options->owner, "For root: whose it is");
  creation->add_option("--holder", options->holder, "For root: hold it in this name, until `release`");
  CLI::App* guests =
      add("allow", "Say who else may enter, in place of those so far", allow)->add_option_group("Who");
  guests->add_option("--users", options->users, "Names or ids, with commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  guests->add_option("--groups", options->groups, "Names or ids, with commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  guests->add_flag("--nobody", options->nobody, "Only the owner and root")->excludes("--users", "--groups");
  guests->require_option(1, 0);
  add("release", "Have a space removed once it has no program and no holder on any node", release)
      ->add_option("--holder", options->holder, "For root: whose hold ends");
  add("remove", "Remove a space and every object in it", remove)
      ->add_flag("--if-exists", options->if_exists, "Succeed if there is no such space");
}

}  // namespace keyspan::cli
