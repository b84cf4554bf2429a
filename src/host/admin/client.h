#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace keyspan::admin {

using Json = nlohmann::ordered_json;

// Left in its run folder by an agent that ended because its node had drained.
inline constexpr char kDrainedFile[] = "drained";

// Commands look here for the machine's agent. If its settings name another folder, it leaves a link here that
// leads there. Inside a node this folder is that node's own, and has no such link.
inline constexpr char kUsualRunDir[] = "/run/keyspan";
inline constexpr char kMovedLink[] = "moved";
inline constexpr char kInstalledConfig[] = "/etc/keyspan/keyspan.toml";

// An agent's sockets: for root, and for any user.
inline constexpr char kAdminSocket[] = "admin.sock";
inline constexpr char kUsersSocket[] = "users.sock";

// One exchange with an agent. Throws if the agent is absent or silent, or answers with an error.
Json ask_agent(const std::filesystem::path& run_dir, const Json& request,
               std::chrono::milliseconds patience = std::chrono::seconds(10),
               const char* socket = kAdminSocket);

}  // namespace keyspan::admin
