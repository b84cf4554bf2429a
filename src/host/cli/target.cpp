#include "cli/target.h"

#include <fmt/format.h>

#include "cli/local_cluster.h"

namespace keyspan::cli {
namespace {

// A paused node does not answer at all.
constexpr auto kBriefPatience = std::chrono::milliseconds(300);

std::optional<Json> try_health(const std::filesystem::path& run_dir) {
  try {
    return ask_as_user(run_dir, {{"command", "health"}}, kBriefPatience);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// Asks as many nodes as a council can have, and goes on until one of them is in touch with the leader.
std::filesystem::path best_informed(const LocalCluster& cluster) {
  constexpr int kEnoughAnswers = 5;
  std::optional<int> best;
  std::pair<uint64_t, bool> best_rank;
  std::optional<int> running;
  int answers = 0;
  for (int node = 0; node < cluster.size() && !(answers >= kEnoughAnswers && best_rank.second); ++node) {
    if (!cluster.agent(node)) continue;
    running = node;
    const std::optional<Json> status = try_health(cluster.run_dir(node));
    if (!status) continue;
    ++answers;
    const std::pair<uint64_t, bool> rank{status->at("map_version"),
                                         status->at("serving") && !status->at("frozen")};
    if (!best || rank > best_rank) std::tie(best, best_rank) = std::pair(node, rank);
  }
  if (!running)
    throw std::runtime_error(
        "no node of the cluster is running; use `keyspan drill restart`, or `keyspan down`");
  return cluster.run_dir(best.value_or(*running));
}

std::filesystem::path machines_run_dir() {
  const std::filesystem::path usual = admin::kUsualRunDir;
  std::error_code no_link;
  const std::filesystem::path moved = std::filesystem::read_symlink(usual / admin::kMovedLink, no_link);
  return no_link ? usual : moved;
}

}  // namespace

void Target::add_options(CLI::App& command) {
  CLI::Option* dir =
      command.add_option("--dir", cluster_dir, "A local cluster's folder, as given to `keyspan up`");
  command.add_option("--node", node, "One of its nodes, from 0")->needs(dir);
  command.add_option("--run-dir", own_run_dir, "The agent's --run-dir, if it was given one")->excludes(dir);
}

std::filesystem::path Target::run_dir() const {
  if (cluster_dir.empty()) return own_run_dir.empty() ? machines_run_dir() : own_run_dir;
  const LocalCluster cluster = LocalCluster::open(cluster_dir);
  return node ? cluster.run_dir(cluster.checked(*node)) : best_informed(cluster);
}

}  // namespace keyspan::cli
