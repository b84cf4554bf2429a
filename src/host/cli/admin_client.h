#pragma once

#include <optional>

#include "admin/client.h"

namespace keyspan::cli {

using admin::ask_agent;
using admin::Json;

// The agent's status, if it answers in time.
std::optional<Json> try_status(const std::filesystem::path& run_dir, std::chrono::milliseconds patience);

// Asks about whatever this user may see: everything for root, and otherwise their own objects and processes.
Json ask_as_user(const std::filesystem::path& run_dir, const Json& request,
                 std::chrono::milliseconds patience = std::chrono::seconds(10));

// The objects that this user may see, in one of sysv::Scope's views. Throws, as ask_agent does, and says why
// if a shard is not answering.
Json ask_objects(const std::filesystem::path& run_dir, const char* view);

// Text from an agent, made safe to print on a terminal.
std::string printable(const Json& value);

// The number, if the user has no name.
const std::string& user_name(uid_t uid);

// An object's key as ipcs shows it, and its space if that is not the default.
std::string key_text(const Json& object);

// A node's name, which is null once the node has left the cluster.
std::string node_text(const Json& name);

}  // namespace keyspan::cli
