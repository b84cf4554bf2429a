#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace keyspan::admin {

using Json = nlohmann::ordered_json;

// Left in its run folder by an agent that ended because its node had drained.
inline constexpr char kDrainedFile[] = "drained";

// One exchange with an agent's admin.sock. Throws if the agent is absent or silent, or answers with an error.
Json ask_agent(const std::filesystem::path& run_dir, const Json& request,
               std::chrono::milliseconds patience = std::chrono::seconds(10));

}  // namespace keyspan::admin
