#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/weather.h"
#include "warden/process_record.h"

namespace keyspan::cli {

// A cluster on this machine, known by its folder:
//
//     cluster.json  cluster.key  network.pid  weather.pid
//     node0/  keeper.pid  agent.pid  config.toml  log  data/  run/
//
// Its agents share a network namespace that has only loopback, and each has an address of its own there.
class LocalCluster {
 public:
  static constexpr int kMaxNodes = 1000;

  struct Shape {
    int nodes = 0;
    int voters = 0;
    int domains = 0;  // nodes are dealt into so many failure domains; 0: each is its own
    int copies = 0;   // unless the settings name a number; 0: as the agents choose
  };

  // Lays out the folder and makes the network, which the calling process enters. Starts no node.
  static LocalCluster create(const std::filesystem::path& dir, const Shape& shape, const std::string& config);

  static bool exists(const std::filesystem::path& dir);

  // Throws if there is none.
  static LocalCluster open(const std::filesystem::path& dir);

  // Lays out one more node, which is the last of the cluster that is returned. Does not start it.
  static LocalCluster grow(const std::filesystem::path& dir);

  int size() const { return shape_.nodes; }

  // Returns `node`, or throws if the cluster has no such node.
  int checked(int node) const;

  static std::string name(int node);
  static std::string ip(int node);
  std::filesystem::path node_dir(int node) const { return dir_ / name(node); }
  std::filesystem::path run_dir(int node) const { return node_dir(node) / "run"; }
  std::filesystem::path data_dir(int node) const { return node_dir(node) / "data"; }
  std::filesystem::path log_file(int node) const { return node_dir(node) / "log"; }
  std::filesystem::path config_file(int node) const;
  std::filesystem::path key_file() const;
  std::vector<std::string> council() const;

  // The last line of its log.
  std::string last_words(int node) const;

  warden::LiveProcess agent(int node) const;
  warden::LiveProcess warden(int node) const;
  warden::LiveProcess init(int node) const;

  // Moves the calling process into the cluster's network namespace.
  void enter_network() const;

  // Requires the caller to be in that namespace. The weather lasts until stop().
  void set_weather(const Weather& weather) const;

  // Requires the caller to be in that namespace. An agent that the cluster turns out is started again.
  void start_agent(int node, bool first_start = false) const;

  // Kills the nodes' processes and programs at once, waits for their end, and removes their cgroups.
  void kill_nodes(const std::vector<int>& nodes) const;

  // Ends every node and the network.
  void stop() const;

  // Removes the files of a stopped cluster, and its folder if create() made it and nothing else is in it.
  void remove_files() const;

 private:
  LocalCluster(std::filesystem::path dir, const Shape& shape, bool made_dir)
      : dir_(std::move(dir)), shape_(shape), made_dir_(made_dir) {}

  void write_manifest() const;

  // All but cluster.json.
  std::vector<std::filesystem::path> files() const;

  std::filesystem::path dir_;
  Shape shape_;
  bool made_dir_;
};

}  // namespace keyspan::cli
