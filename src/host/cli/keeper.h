#pragma once

// A keeper is to a local node what systemd is to a real one: it starts the agent again when the cluster has
// turned it out. It ends when the agent ends in any other way, so that a drill's crash stays a crash.

#include <filesystem>
#include <string>
#include <vector>

namespace keyspan::cli {

inline constexpr char kAgentRecord[] = "agent.pid";

// Returns once the agent is recorded in `node_dir`, where it runs, or has failed and said why in `log`.
void start_keeper(std::vector<std::string> agent, const std::filesystem::path& node_dir,
                  const std::filesystem::path& log);

// Leaves the agent running, and recorded.
void stop_keeper(const std::filesystem::path& node_dir);

}  // namespace keyspan::cli
