#include "cli/admin_client.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <map>

#include "sysv/listing/listing.h"

namespace keyspan::cli {

std::optional<Json> try_status(const std::filesystem::path& run_dir, std::chrono::milliseconds patience) {
  try {
    return ask_agent(run_dir, {{"command", "status"}}, patience);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

Json ask_as_user(const std::filesystem::path& run_dir, const Json& request,
                 std::chrono::milliseconds patience) {
  return ask_agent(run_dir, request, patience, geteuid() == 0 ? admin::kAdminSocket : admin::kUsersSocket);
}

Json ask_objects(const std::filesystem::path& run_dir, const char* view) {
  const Json waiting = ask_as_user(run_dir, {{"command", "health"}}).at("shards").at("waiting");
  if (waiting != 0) {
    throw std::runtime_error(fmt::format(
        "calls on {} shards wait for nodes that are silent; see `keyspan status`", waiting.dump()));
  }
  Json request{{"command", "objects"}, {"view", view}};
  Json first = ask_as_user(run_dir, request);
  Json objects = std::move(first.at("objects"));
  const Json& crowded = first.at("crowded");
  for (size_t i = 0; i < crowded.size(); i += sysv::Scope::kShardsInPart) {
    request["shards"] =
        Json(crowded.begin() + i, crowded.begin() + std::min(i + sysv::Scope::kShardsInPart, crowded.size()));
    Json part = ask_as_user(run_dir, request);
    for (Json& object : part.at("objects")) objects.push_back(std::move(object));
  }
  return objects;
}

std::string printable(const Json& value) {
  if (!value.is_string()) return value.dump(-1, ' ', true);
  const std::string quoted = value.dump(-1, ' ', true);
  return quoted.substr(1, quoted.size() - 2);
}

const std::string& user_name(uid_t uid) {
  static std::map<uid_t, std::string> names;
  if (!names.contains(uid)) {
    const passwd* entry = getpwuid(uid);
    names[uid] = entry != nullptr ? entry->pw_name : std::to_string(uid);
  }
  return names[uid];
}

std::string key_text(const Json& object) {
  std::string key = fmt::format("{:#010x}", static_cast<uint32_t>(object.at("key").get<int32_t>()));
  const Json& space = object.at("space");
  if (space == sysv::kDefaultSpaceName) return key;
  return fmt::format("{} in {}", key, space.is_null() ? "a removed space" : printable(space));
}

std::string node_text(const Json& name) { return name.is_null() ? "(gone)" : printable(name); }

}  // namespace keyspan::cli
