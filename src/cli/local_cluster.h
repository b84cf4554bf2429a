#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "warden/process_record.h"

namespace keyspan::cli {

// A cluster on this machine, known by its folder:
//
//     cluster.json  cluster.key  network.pid
//     node0/  agent.pid  config.toml  log  data/  run/
//
// Its agents share a network namespace that has only loopback, and each has an address of its own there.
class LocalCluster {
 public:
  static constexpr int kMaxNodes = 1000;

  // Lays out the folder and makes the network, which the calling process enters. Starts no node.
  static LocalCluster create(const std::filesystem::path& dir, int nodes, int voters,
                             const std::string& config);

  static bool exists(const std::filesystem::path& dir);

  // Throws if there is none.
  static LocalCluster open(const std::filesystem::path& dir);

  int size() const { return nodes_; }

  // Returns `node`, or throws if the cluster has no such node.
  int checked(int node) const;

  static std::string name(int node);
  static std::string ip(int node);
  std::filesystem::path node_dir(int node) const { return dir_ / name(node); }
  std::filesystem::path run_dir(int node) const { return node_dir(node) / "run"; }
  std::filesystem::path data_dir(int node) const { return node_dir(node) / "data"; }
  std::filesystem::path log_file(int node) const { return node_dir(node) / "log"; }

  warden::LiveProcess agent(int node) const;
  warden::LiveProcess warden(int node) const;
  warden::LiveProcess init(int node) const;

  // Moves the calling process into the cluster's network namespace.
  void enter_network() const;

  // Requires the caller to be in that namespace.
  void start_agent(int node) const;

  // Kills the nodes' processes and programs at once, waits for their end, and removes their cgroups.
  void kill_nodes(const std::vector<int>& nodes) const;

  // Ends every node and the network.
  void stop() const;

  // Removes the files of a stopped cluster, and its folder if create() made it and nothing else is in it.
  void remove_files() const;

 private:
  LocalCluster(std::filesystem::path dir, int nodes, int voters, bool made_dir)
      : dir_(std::move(dir)), nodes_(nodes), voters_(voters), made_dir_(made_dir) {}

  // All but cluster.json.
  std::vector<std::filesystem::path> files() const;

  std::filesystem::path dir_;
  int nodes_;
  int voters_;
  bool made_dir_;
};

}  // namespace keyspan::cli
