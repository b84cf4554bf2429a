#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>

#include "cli/admin_client.h"

namespace keyspan::cli {

// Which agent a subcommand speaks to: this machine's, or one of a local cluster's.
struct Target {
  std::filesystem::path cluster_dir;  // empty for this machine's own agent
  std::optional<int> node;
  std::filesystem::path own_run_dir;  // empty for wherever that agent is

  // Adds --dir, --node and --run-dir.
  void add_options(CLI::App& command);

  // With no --node, a local cluster is represented by the running node that has the newest view.
  std::filesystem::path run_dir() const;

  Json ask(const Json& request) const { return ask_agent(run_dir(), request); }
};

}  // namespace keyspan::cli
