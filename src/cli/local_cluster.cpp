#include "cli/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <thread>

#include "cli/admin_client.h"
#include "cli/files.h"
#include "cli/local_network.h"
#include "warden/groups.h"
#include "warden/pidfd.h"

namespace keyspan::cli {
namespace {

namespace fs = std::filesystem;
using warden::LiveProcess;

constexpr char kManifest[] = "cluster.json";
constexpr char kKey[] = "cluster.key";
constexpr char kNetworkRecord[] = "network.pid";
constexpr char kAgentRecord[] = "agent.pid";
constexpr char kConfig[] = "config.toml";
constexpr auto kDyingPatience = 30s;

void write_file(const fs::path& file, const std::string& text) {
  if (!(std::ofstream(file) << text << std::flush)) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {:?}", file.string()));
  }
}

void send_kill(const LiveProcess& process) {
  if (process && warden::send_signal(process.pidfd.get(), SIGKILL) != 0 && errno == EPERM) {
    throw std::runtime_error("only root may stop a node; use sudo");
  }
}

void await_end(const LiveProcess& process) {
  if (process && !warden::has_ended(process.pidfd.get(), kDyingPatience)) {
    throw std::runtime_error(fmt::format("process {} was killed but has not ended; try again", process.pid));
  }
}

pid_t spawn_daemon(std::vector<std::string> words, const fs::path& directory, const fs::path& log) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&files, directory.c_str());
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, words[0].c_str(), &files, &attributes, pointers_to(words).data(), environ);
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + words[0]);
  return pid;
}

}  // namespace

LocalCluster LocalCluster::create(const fs::path& dir, int nodes, int voters, const std::string& config) {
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
  const LocalCluster cluster(dir, nodes, voters, made_dir);
  for (const fs::path& file : cluster.files()) {
    if (fs::exists(fs::symlink_status(file))) {
      throw std::runtime_error(fmt::format("{:?} is in the way; give --dir an empty folder", file.string()));
    }
  }
  // Only one of several racing commands can make the key.
  write_new_key(dir / kKey);
  write_file(dir / kManifest,
             Json{{"nodes", nodes}, {"voters", voters}, {"made_dir", made_dir}}.dump() + '\n');
  for (int node = 0; node < nodes; ++node) {
    fs::create_directory(cluster.node_dir(node));
    write_file(cluster.node_dir(node) / kConfig, config);
  }
  warden::record_process(dir / kNetworkRecord, make_network());
  return cluster;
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
  return {dir, manifest.at("nodes"), manifest.at("voters"), manifest.at("made_dir")};
}

int LocalCluster::checked(int node) const {
  if (node < 0 || node >= nodes_) {
    throw std::runtime_error(
        fmt::format("there is no node {}; this cluster has nodes 0 to {}", node, nodes_ - 1));
  }
  return node;
}

std::string LocalCluster::name(int node) { return fmt::format("node{}", node); }
std::string LocalCluster::ip(int node) { return fmt::format("127.1.{}.{}", node / 100, node % 100 + 100); }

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

void LocalCluster::start_agent(int node) const {
  std::vector<std::string> council(voters_);
  for (int voter = 0; voter < voters_; ++voter) council[voter] = ip(voter);
  const pid_t pid =
      spawn_daemon({sibling_program("keyspand"), "--name", name(node), "--listen", ip(node), "--council",
                    fmt::format("{}", fmt::join(council, ",")), "--key", fs::path("..") / kKey, "--data",
                    data_dir(node).filename(), "--run-dir", run_dir(node).filename(), "--config", kConfig},
                   node_dir(node), log_file(node));
  warden::record_process(node_dir(node) / kAgentRecord, pid);
}

void LocalCluster::kill_nodes(const std::vector<int>& nodes) const {
  // Agents go first, so that none starts another warden. Wardens go last: they hold the programs' pages.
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
    if (const LiveProcess process = init(node)) warden::has_ended(process.pidfd.get(), 1s);
    send_kill(warden(node));
  }
  for (const int node : nodes) await_end(warden(node));
}

void LocalCluster::stop() const {
  std::vector<int> all(nodes_);
  std::iota(all.begin(), all.end(), 0);
  kill_nodes(all);
  const LiveProcess holder = warden::find_process(dir_ / kNetworkRecord);
  send_kill(holder);
  await_end(holder);
}

void LocalCluster::remove_files() const {
  for (const fs::path& file : files()) fs::remove_all(file);
  fs::remove(dir_ / kManifest);
  if (made_dir_) rmdir(dir_.c_str());
}

std::vector<fs::path> LocalCluster::files() const {
  std::vector<fs::path> files{dir_ / kKey, dir_ / kNetworkRecord};
  for (int node = 0; node < nodes_; ++node) files.push_back(node_dir(node));
  return files;
}

}  // namespace keyspan::cli
