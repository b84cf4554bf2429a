#pragma once

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

namespace keyspan::cli {

using Json = nlohmann::ordered_json;

// One exchange with an agent's admin.sock. Throws if the agent is absent or silent, or answers with an error.
Json ask_agent(const std::filesystem::path& run_dir, const Json& request,
               std::chrono::milliseconds patience = std::chrono::seconds(10));

// The agent's status, if it answers in time.
std::optional<Json> try_status(const std::filesystem::path& run_dir, std::chrono::milliseconds patience);

// Text from an agent, made safe to print on a terminal.
std::string printable(const Json& value);

}  // namespace keyspan::cli
