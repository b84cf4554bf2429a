#include "cli/memory.h"

#include <fmt/format.h>

namespace keyspan::cli {

Json memory_of(const Json& roll_call) {
  Json memory = Json::object();
  for (const auto& [name, activity] : roll_call.items()) {
    for (const auto& [gauge, value] : activity.at("gauges").items()) {
      constexpr std::string_view kPrefix = "memory_";
      if (gauge.starts_with(kPrefix)) memory[name][gauge.substr(kPrefix.size())] = value;
    }
  }
  return memory;
}

std::string memory_cell(const Json& memory, const Json& name) {
  const auto node = memory.find(name);
  if (node == memory.end()) return "";
  return fmt::format("{}/{}", node->at("used_bytes").get<int64_t>() >> 20,
                     node->at("room_bytes").get<int64_t>() >> 20);
}

std::string quota_cell(const Json& space) {
  if (space.at("quota_bytes").is_null()) return "-";
  return fmt::format("{:.1f}/{:.1f}", space.at("quota_used_bytes").get<double>() / (1 << 20),
                     space.at("quota_bytes").get<double>() / (1 << 20));
}

int64_t refused_copies(const Json& memory) {
  int64_t copies = 0;
  for (const Json& node : memory) copies += node.at("refused_copies").get<int64_t>();
  return copies;
}

void print_memory(const Json& memory) {
  int short_nodes = 0;
  int64_t bytes = 0;
  for (const Json& node : memory) {
    short_nodes += node.at("short").get<int>();
    bytes += node.at("refused_copy_bytes").get<int64_t>();
  }
  if (short_nodes > 0)
    fmt::print("\nMemory is short on {} nodes: the largest users get ENOMEM, or SIGBUS on new pages.\n",
               short_nodes);
  if (const int64_t copies = refused_copies(memory); copies > 0) {
    fmt::print(
        "\nCopying has stopped for want of memory: {} shard copies ({} MB) do not fit. Calls and pages of a "
        "shard that lacks a copy wait.\nAdd a node, bring one back, or remove objects.\n",
        copies, (bytes >> 20) + 1);
  }
}

}  // namespace keyspan::cli
