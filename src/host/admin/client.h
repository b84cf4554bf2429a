#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace keyspan::admin {

using Json = nlohmann::ordered_json;

// Left in its run folder by an agent that ended because its node had drained.
inline constexpr char kDrainedFile[] = "drained";

// An agent's sockets: for root, and for any user.
inline constexpr char kAdminSocket[] = "admin.sock";
inline constexpr char kUsersSocket[] = "users.sock";

// One exchange with an agent. Throws if the agent is absent or silent, or answers with an error.
Json ask_agent(const std::filesystem::path& run_dir, const Json& request,
               std::chrono::milliseconds patience = std::chrono::seconds(10),
               const char* socket = kAdminSocket);

}  // namespace keyspan::admin
