#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "council/membership/pid_ranges.h"
#include "node/node.h"
#include "spread/agent/setting.h"

namespace keyspan::agent {

// A mistake that starting again cannot cure.
struct ConfigError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What an administrator writes, on the command line or in the TOML file.
struct Config {
  std::vector<std::string> council;
  std::filesystem::path key_file;
  std::filesystem::path data_dir;
  std::filesystem::path run_dir = "/run/keyspan";
  std::string listen;  // empty: the address that reaches the council, and the council's port
  std::string name;    // empty: the host name
  std::string domain;
  bool first_start = false;
  bool relieve_slow_nodes = true;
  std::string metrics;            // "off", or an address; empty: loopback, on the port after the node's own
  int64_t memory = 0;             // 0: what the machine and the cgroup allow
  int64_t worker_threads = 1024;  // of each kind, at most
  // Gains nothing: it makes tests reach the threads that only a full loop uses. See
  // journal/decisions/shard-loops.md.
  bool force_helpers = false;
  std::optional<Spreading> spread;  // none: off, except in a local cluster
  // No copies stands for two, or one if this node alone is the council.
  Settings settings{.copies = 0, .pids_per_node = council::kGradedPids};
  pages::CacheOptions cache{.capacity = 0};  // 0: half of the machine's memory
};

// Overwrites what the file names. Throws, naming the key and its line, on anything unknown or out of range.
void read_config_file(const std::filesystem::path& file, Config& config);

// One entry of `council`.
struct ListedName {
  std::string host;
  Address address;
  std::string failure;  // why it had no address at the start
};

inline bool is_loopback(const Address& address) { return address.ip >> 24 == 127; }

// Resolves the addresses and fills in the defaults. Throws with the remedy.
//
// A council name that has no address may be a dead machine's. Given `names` to fill, that is no
// error: it keeps its place with an Address that is nowhere, which only makes quorums harder.
node::Options node_options(const Config& config, std::vector<ListedName>* names = nullptr);

// Throws if the folder exists, and anyone but root could change it.
void check_run_dir(const std::filesystem::path& run_dir);

// Where to serve Prometheus, if at all.
std::optional<Address> metrics_address(const Config& config, const node::Options& options);

}  // namespace keyspan::agent
