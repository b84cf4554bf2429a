#include "cli/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <thread>

#include "abi/entry_protocol.h"
#include "cli/admin_client.h"
#include "cli/files.h"
#include "cli/keeper.h"
#include "cli/local_network.h"
#include "os/pidfd.h"
#include "warden/cgroups.h"

namespace keyspan::cli {
namespace {

namespace fs = std::filesystem;
using warden::LiveProcess;

constexpr char kManifest[] = "cluster.json";
constexpr char kKey[] = "cluster.key";
constexpr char kNetworkRecord[] = "network.pid";
constexpr char kWeatherRecord[] = "weather.pid";
constexpr char kConfig[] = "config.toml";
constexpr auto kDyingPatience = 30s;

void write_file(const fs::path& file, const std::string& text) {
  if (!(std::ofstream(file) << text << std::flush)) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {:?}", file.string()));
  }
}

// Like a machine, each node has a /dev/shm of its own, which outlasts its agent.
void make_own_shm(const fs::path& run_dir) {
  const fs::path folder = run_dir / warden::kOwnShm;
  fs::create_directories(folder);
  os::must(mount(warden::kOwnShm, folder.c_str(), "tmpfs", MS_NOSUID | MS_NODEV, nullptr),
           "cannot mount a node's /dev/shm");
}

void remove_own_shm(const fs::path& run_dir) {
  umount2((run_dir / warden::kOwnShm).c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
}

void send_kill(const LiveProcess& process) {
  if (process && os::send_signal(process.pidfd.get(), SIGKILL) != 0 && errno == EPERM) {
    throw std::runtime_error("only root may stop a node; use sudo");
  }
}

void await_end(const LiveProcess& process) {
  if (process && !os::has_ended(process.pidfd.get(), kDyingPatience)) {
    throw std::runtime_error(fmt::format("process {} was killed but has not ended; try again", process.pid));
  }
}

}  // namespace

LocalCluster LocalCluster::create(const fs::path& dir, const Shape& shape, const std::string& config) {
  umask(022);  // any user may run programs
  if (exists(dir)) {
    const LocalCluster old = open(dir);
    if (warden::find_process(dir / kNetworkRecord)) {
      throw std::runtime_error(
          fmt::format("a cluster is already up in {:?}; run `keyspan down` first", dir.string()));
    }
    old.stop();
    old.remove_files();
  }
  const bool made_dir = fs::create_directories(dir);
  const LocalCluster cluster(dir, shape, made_dir);
  for (const fs::path& file : cluster.files()) {
    if (fs::exists(fs::symlink_status(file))) {
      throw std::runtime_error(fmt::format("{:?} is in the way; give --dir an empty folder", file.string()));
    }
  }
  // Only one of several racing commands can make the key.
  write_new_key(dir / kKey);
  cluster.write_manifest();
  for (int node = 0; node < shape.nodes; ++node) {
    fs::create_directory(cluster.node_dir(node));
    write_file(cluster.node_dir(node) / kConfig, config);
    make_own_shm(cluster.run_dir(node));
  }
  warden::record_process(dir / kNetworkRecord, make_network());
  return cluster;
}

LocalCluster LocalCluster::grow(const fs::path& dir) {
  umask(022);
  const os::Fd lock(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  flock(lock.get(), LOCK_EX);
  LocalCluster cluster = open(dir);
  cluster.enter_network();
  const int node = cluster.shape_.nodes++;
  if (node >= kMaxNodes)
    throw std::runtime_error(fmt::format("a local cluster has at most {} nodes", kMaxNodes));
  if (!fs::create_directory(cluster.node_dir(node))) {
    throw std::runtime_error(fmt::format("{:?} is in the way; move it", cluster.node_dir(node).string()));
  }
  cluster.write_manifest();
  fs::copy_file(cluster.node_dir(0) / kConfig, cluster.node_dir(node) / kConfig);
  make_own_shm(cluster.run_dir(node));
  return cluster;
}

// In one step, since other commands may be reading it.
void LocalCluster::write_manifest() const {
  const Json manifest{{"nodes", shape_.nodes},
                      {"voters", shape_.voters},
                      {"domains", shape_.domains},
                      {"copies", shape_.copies},
                      {"made_dir", made_dir_}};
  const fs::path scratch = node_dir(0) / kManifest;
  fs::create_directory(node_dir(0));
  write_file(scratch, manifest.dump() + '\n');
  fs::rename(scratch, dir_ / kManifest);
}

bool LocalCluster::exists(const fs::path& dir) { return fs::exists(dir / kManifest); }

LocalCluster LocalCluster::open(const fs::path& dir) {
  std::ifstream file(dir / kManifest);
  if (!file && errno != ENOENT) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot read the cluster in {:?}", dir.string()));
  }
  const Json manifest = Json::parse(file, nullptr, false);
  if (!manifest.contains("made_dir")) {
    throw std::runtime_error(
        fmt::format("there is no cluster in {:?}; start one with `keyspan up`", dir.string()));
  }
  return {dir,
          {manifest.at("nodes"), manifest.at("voters"), manifest.value("domains", 0),
           manifest.value("copies", 0)},
          manifest.at("made_dir")};
}

int LocalCluster::checked(int node) const {
  if (node < 0 || node >= shape_.nodes) {
    throw std::runtime_error(
        fmt::format("there is no node {}; this cluster has nodes 0 to {}", node, shape_.nodes - 1));
  }
  return node;
}

std::string LocalCluster::name(int node) { return fmt::format("node{}", node); }
std::string LocalCluster::ip(int node) { return fmt::format("127.1.{}.{}", node / 100, node % 100 + 100); }

fs::path LocalCluster::config_file(int node) const { return node_dir(node) / kConfig; }
fs::path LocalCluster::key_file() const { return dir_ / kKey; }

std::vector<std::string> LocalCluster::council() const {
  std::vector<std::string> ips(shape_.voters);
  for (int voter = 0; voter < shape_.voters; ++voter) ips[voter] = ip(voter);
  return ips;
}

std::string LocalCluster::last_words(int node) const {
  std::ifstream log(log_file(node));
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return last;
}

LiveProcess LocalCluster::agent(int node) const {
  return warden::find_process(node_dir(node) / kAgentRecord);
}
LiveProcess LocalCluster::warden(int node) const {
  return warden::find_process(run_dir(node) / warden::kWardenRecord);
}
LiveProcess LocalCluster::init(int node) const {
  return warden::find_process(run_dir(node) / warden::kInitRecord);
}

void LocalCluster::enter_network() const {
  const LiveProcess holder = warden::find_process(dir_ / kNetworkRecord);
  if (!holder) throw std::runtime_error("the cluster is not up; start it with `keyspan up`");
  os::must(setns(holder.pidfd.get(), CLONE_NEWNET), "cannot enter the cluster's network (use sudo)");
}

void LocalCluster::set_weather(const Weather& weather) const {
  warden::record_process(dir_ / kWeatherRecord, make_weather(weather));
}

void LocalCluster::start_agent(int node, bool first_start) const {
  const std::string domain = shape_.domains == 0 ? "" : fmt::format("rack{}", node % shape_.domains);
  std::vector<std::string> command{sibling_program("keyspand"),
                                   "--name",
                                   name(node),
                                   "--listen",
                                   ip(node),
                                   "--council",
                                   fmt::format("{}", fmt::join(council(), ",")),
                                   "--key",
                                   fs::path("..") / kKey,
                                   "--data",
                                   data_dir(node).filename(),
                                   "--run-dir",
                                   run_dir(node).filename(),
                                   "--config",
                                   kConfig};
  if (!domain.empty()) command.insert(command.end(), {"--domain", domain});
  if (shape_.copies != 0) command.insert(command.end(), {"--default-copies", std::to_string(shape_.copies)});
  if (first_start) command.emplace_back("--first-start");
  start_keeper(command, node_dir(node), log_file(node));
}

void LocalCluster::kill_nodes(const std::vector<int>& nodes) const {
  // Each goes before what it might start again. Wardens go last: they hold the programs' pages.
  for (const int node : nodes) stop_keeper(node_dir(node));
  for (const int node : nodes) send_kill(agent(node));
  for (const int node : nodes) await_end(agent(node));
  for (const int node : nodes) send_kill(init(node));
  const auto deadline = std::chrono::steady_clock::now() + kDyingPatience;
  for (const int node : nodes) {
    while (!warden::remove_old_groups(run_dir(node))) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::runtime_error(
            fmt::format("programs of node {} were killed but have not ended; try again", node));
      }
      std::this_thread::sleep_for(2ms);
    }
  }
  // An init whose programs are dead ends once their parents have noticed, which a stopped parent does not.
  for (const int node : nodes) {
    if (const LiveProcess process = init(node)) os::has_ended(process.pidfd.get(), 1s);
    send_kill(warden(node));
  }
  for (const int node : nodes) await_end(warden(node));
}

void LocalCluster::stop() const {
  std::vector<int> all(shape_.nodes);
  std::iota(all.begin(), all.end(), 0);
  kill_nodes(all);
  for (const int node : all) remove_own_shm(run_dir(node));
  for (const char* record : {kWeatherRecord, kNetworkRecord}) {
    const LiveProcess process = warden::find_process(dir_ / record);
    send_kill(process);
    await_end(process);
  }
}

void LocalCluster::remove_files() const {
  for (const fs::path& file : files()) fs::remove_all(file);
  fs::remove(dir_ / kManifest);
  if (made_dir_) rmdir(dir_.c_str());
}

std::vector<fs::path> LocalCluster::files() const {
  std::vector<fs::path> files{dir_ / kKey, dir_ / kNetworkRecord, dir_ / kWeatherRecord};
  for (int node = 0; node < shape_.nodes; ++node) files.push_back(node_dir(node));
  return files;
}

}  // namespace keyspan::cli
