// keyspan space: lists, makes, sets, shares and removes key spaces. Any user may; the cluster checks who
// asks.

#include <absl/strings/numbers.h>
#include <grp.h>
#include <pwd.h>

#include "cli/commands.h"
#include "cli/memory.h"
#include "cli/setting_options.h"
#include "cli/snapshot.h"
#include "cli/table.h"
#include "cli/target.h"
#include "sysv/keyspaces/space_settings.h"

namespace keyspan::cli {
namespace {

// Each of these may have to wait for a node's expulsion.
constexpr std::chrono::seconds kSpacePatience{30};

struct SpaceOptions {
  Target target;
  std::string name;
  std::optional<std::string> owner;
  std::string holder;
  std::vector<std::string> users;
  std::vector<std::string> groups;
  SettingOptions settings;
  bool reset = false;
  bool nobody = false;
  bool if_exists = false;
  bool json = false;

  Json ask(const Json& request) const {
    return ask_agent(target.run_dir(), request, kSpacePatience, admin::kUsersSocket);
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

std::string settings_text(const Json& settings) {
  std::vector<std::string> words;
  for (const auto& [name, value] : settings.items())
    words.push_back(printable(name) + "=" + printable(value));
  return fmt::format("{}", fmt::join(words, ","));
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

void list(const SpaceOptions& options) {
  const Json spaces = options.ask({{"command", "list-spaces"}}).at("spaces");
  if (options.ask({{"command", "health"}}).at("shards").at("lost") != 0)
    fmt::print(stderr, "keyspan: this list leaves out the objects of lost shards; see `keyspan status`\n");
  if (options.json) return fmt::print("{}\n", spaces.dump(2));
  Table table({"SPACE", "OWNER", "SETS", "QUEUES", "SEGMENTS", "SLEEPERS", "MEMORY MB", "ALLOWS"});
  for (const Json& space : spaces) {
    table.add({printable(space.at("name")), user_text(space.at("owner")), printable(space.at("sets")),
               printable(space.at("queues")), printable(space.at("segments")),
               printable(space.at("sleepers")), memory_text(space), guests_text(space)});
  }
  table.print();
  Table settings({"SPACE", "QUOTA MB", "LIMITS"});
  const auto has_settings = [](const Json& space) {
    return !space.at("quota_bytes").is_null() || !space.at("limits").empty();
  };
  for (const Json& space : spaces) {
    if (has_settings(space))
      settings.add({printable(space.at("name")), quota_cell(space), settings_text(space.at("limits"))});
  }
  if (std::ranges::any_of(spaces, has_settings)) {
    fmt::print("\n");
    settings.print();
  }
  if (std::ranges::any_of(spaces, is_partly_counted))
    fmt::print("\n+ leaves out the pages of shards that did not answer in time; see `keyspan status`.\n");
}

void create(const SpaceOptions& options) {
  options.ask({{"command", "create-space"},
               {"name", options.name},
               {"holder", options.holder},
               {"settings", options.settings.parse()},
               {"owner", options.owner ? user_id(*options.owner) : geteuid()}});
}

Json change(const SpaceOptions& options, const char* command) {
  return options.ask({{"command", command},
                      {"name", options.name},
                      {"owner", options.owner ? user_id(*options.owner) : sysv::SitePolicy::kEveryUser},
                      {"settings", options.settings.parse()},
                      {"reset", options.reset}});
}

void set(const SpaceOptions& options) { change(options, "set-space"); }

void defaults(const SpaceOptions& options) {
  const Json settings = change(options, "set-defaults").at("defaults");
  fmt::print("{}\n", settings.empty() ? "there are no defaults" : settings_text(settings));
}

void cap(const SpaceOptions& options) {
  const Json caps = change(options, "set-caps").at("caps");
  Table table({"USER", "CAPS"});
  for (const Json& row : caps)
    table.add({row[0] == sysv::SitePolicy::kEveryUser ? "(each)" : user_text(row[0]), settings_text(row[1])});
  table.print();
}

void allow(const SpaceOptions& options) {
  Json request{{"command", "allow-space"}, {"name", options.name}};
  for (const std::string& user : options.users) request["users"].push_back(user_id(user));
  for (const std::string& group : options.groups) request["groups"].push_back(group_id(group));
  options.ask(request);
}

void remove(const SpaceOptions& options) {
  options.ask({{"command", "remove-space"}, {"name", options.name}, {"if_exists", options.if_exists}});
}

void release(const SpaceOptions& options) {
  options.ask({{"command", "release-space"},
               {"name", options.name},
               {"holder", options.holder},
               {"if_exists", true}});
}

}  // namespace

void add_space(CLI::App& keyspan) {
  auto options = std::make_shared<SpaceOptions>();
  CLI::App* space = keyspan.add_subcommand("space", "List, make, set, share, save or remove key spaces");
  options->target.add_options(*space);
  space->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, void (*action)(const SpaceOptions&)) {
    CLI::App* command = space->add_subcommand(name, help)->fallthrough();
    command->callback([options, action] { action(*options); });
    if (action != list && action != defaults && action != cap)
      command->add_option("name", options->name, "The space")->required()->check(space_name());
    return command;
  };
  add("list", "Show the spaces that you may enter, with their objects and memory", list)
      ->add_flag("--json", options->json, "Print JSON");
  CLI::App* creation = add(
      "create", "Make a space, unless its owner has it already. `keyspan run --space` does this too", create);
  creation->add_option("--owner", options->owner, "For root: whose it is");
  creation->add_option("--holder", options->holder, "For root: hold it in this name, until `release`");
  const auto add_settings = [&](CLI::App* command, const char* memory) {
    options->settings.add_to(*command, memory);
    if (command != creation) command->add_flag("--reset", options->reset, "First forget what was set before");
    return command;
  };
  constexpr char kQuota[] = "Its quota, which the cluster keeps free for it, such as 200G; or none";
  add_settings(creation, kQuota);
  add_settings(add("set", "Change a space's quota or limits at once", set)->add_option_group("What"), kQuota)
      ->require_option(1, 0);
  add_settings(add("defaults", "Show, or as root set, what each new space starts with", defaults), kQuota);
  add_settings(add("cap", "Show, or as root set, the most that a user may choose", cap),
               "What the quotas of one user's spaces may add up to; or none")
      ->add_option("--user", options->owner, "Whose caps (default: each user's)");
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
  const std::shared_ptr<const Target> target(options, &options->target);
  add_snapshot(*space, target);
  add_restore(*space, target);
}

}  // namespace keyspan::cli
