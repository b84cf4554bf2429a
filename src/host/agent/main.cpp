// keyspand: the agent of one node.

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sysexits.h>
#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "admin/client.h"
#include "admin/usage.h"
#include "agent/admin.h"
#include "agent/log.h"
#include "agent/metrics.h"
#include "agent/watchdog.h"
#include "os/scheduling.h"
#include "os/workers.h"
#include "programs/stamp.h"
#include "transport/gcm_key.h"

namespace keyspan::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kLeasesToHang = 10;

// The agent was taken out of its cluster; a new one can join.
constexpr int kExitRemoved = 75;

// Blocks them too, so call it before any thread starts.
os::Fd stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);  // the pager watches for this one
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return os::Fd(os::must(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "cannot watch signals"));
}

// A folder that exists keeps its mode: it may serve others too.
void make_folder(const fs::path& folder) {
  const mode_t mask = umask(022);
  fs::create_directories(folder);
  umask(mask);
}

os::Fd claim_run_dir(const fs::path& run_dir) {
  make_folder(run_dir);
  check_run_dir(run_dir);
  os::Fd lock(os::must(open((run_dir / "agent.lock").c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600),
                       "cannot make a lock file"));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(
        fmt::format("another agent uses {}: stop it, or give this one its own --run-dir", run_dir.string()));
  }
  fs::remove(run_dir / admin::kMovedLink);
  return lock;
}

// The unit's stop, the Slurm scripts and ssh logins name no folder.
void show_the_way(const fs::path& run_dir) {
  const fs::path usual = admin::kUsualRunDir;
  make_folder(usual);
  if (fs::equivalent(usual, run_dir)) return;
  fs::remove(usual / admin::kMovedLink);
  fs::create_symlink(fs::absolute(run_dir), usual / admin::kMovedLink);
}

// An agent holds descriptors for each peer, each process and each segment.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once the table is shared with threads or the warden, each doubling stops the agent for tens of
  // milliseconds.
  constexpr rlim_t kTableSize = 1 << 14;
  const os::Fd any(open("/", O_PATH | O_CLOEXEC));
  const os::Fd last(fcntl(any.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kTableSize) - 1));
}

int serve(const Config& config, bool is_installed) {
  std::vector<ListedName> names;
  node::Options options = node_options(config, &names);
  options.identity.shut_down_as = read_shutdown_note(config.data_dir);
  warden::check_machine();
  transport::cipher_routines();
  raise_descriptor_limit();
  os::must(os::Scheduling::of_agent().apply(), "cannot raise the agent's priority");
  std::signal(SIGPIPE, SIG_IGN);
  const os::Fd signals = stop_signals();
  const Log log;
  for (const ListedName& name : names) {
    if (name.address.is_nowhere()) spdlog::warn("{}; trying to join through the others", name.failure);
  }
  const os::Fd lock = claim_run_dir(config.run_dir);
  if (is_installed) show_the_way(config.run_dir);

  // Before the node has a lease to keep, since these can wait for seconds for locks of the whole machine.
  warden::load_bpf_programs();
  programs::CredentialStamp::load();

  os::EventLoop loop;
  std::optional<Watchdog> watchdog;  // outlives the agent, whose end may hang too
  os::Workers::limit(config.worker_threads);
  Agent agent(loop, config, options, std::move(names));
  const admin::Server admin(loop, config.run_dir / admin::kAdminSocket, admin::Server::Access::Root,
                            [&](const admin::Server::Json& request, int, const admin::Server::Reply& reply) {
                              administer(agent, request, reply);
                            });
  const admin::Server users(
      loop, config.run_dir / admin::kUsersSocket, admin::Server::Access::Anyone,
      [&](const admin::Server::Json& request, int socket, const admin::Server::Reply& reply) {
        const std::optional<programs::Peer> peer = programs::peer_of(socket);
        if (!peer) throw std::runtime_error("the asker has ended");
        if (!agent.diagnosis().serve(request, peer->ids.uid, reply))
          agent.key_spaces().serve(request, *peer, reply);
      });
  std::optional<Metrics> metrics;
  if (const auto address = metrics_address(config, options)) metrics.emplace(*address, config.run_dir);
  const os::EventLoop::Watch on_signal =
      loop.watch(signals.get(), EPOLLIN | EPOLLET, [&](uint32_t) { agent.stop(); });
  watchdog.emplace(loop, kLeasesToHang * options.settings.lease);
  sd_notify(1, "READY=1");  // `keyspan run` now waits for admission instead of failing
  const Agent::Ending ending = agent.run();
  if (agent.shutdown().has_begun()) write_shutdown_note(config.data_dir, options.identity.node);
  return ending == Agent::Ending::Removed ? kExitRemoved : 0;
}

int parse_and_serve(int argc, char** argv) {
  Config config;
  CLI::App app("Keyspan's agent: makes this machine a node of a cluster.", "keyspand");
  app.set_version_flag("--version", KEYSPAN_VERSION);
  // Options take effect in this order. So the file overrides the first, which is `keyspan up`'s and hidden,
  // and the others override the file.
  app.add_option("--default-copies", config.settings.copies)->check(CLI::Range(2, 3))->group("");
  app.add_option_function<std::string>(
      "--config", [&](const std::string& file) { read_config_file(file, config); }, "TOML file of settings");
  app.add_option("--council", config.council, "HOST[:PORT] of 3 or 5 nodes, the same everywhere")
      ->delimiter(',');
  app.add_option("--key", config.key_file, "The cluster key, from `keyspan keygen`");
  app.add_option("--data", config.data_dir, "Folder for the council's log");
  app.add_option(
      "--listen", config.listen,
      "This node's IP, interface or subnet, then any :PORT (default: the IP that reaches the council)");
  app.add_option("--run-dir", config.run_dir, "Folder for this node's sockets (default: /run/keyspan)");
  app.add_option("--name", config.name, "This node's name (default: the host name)");
  app.add_option("--domain", config.domain, "This node's failure domain, such as its rack");
  app.add_flag("--first-start", config.first_start,
               "No cluster has had this key and council: found one at once, without `keyspan init`");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return admin::answer_usage(app, error, EX_CONFIG);
  }
  return serve(config,
               app.count("--run-dir") == 0 && app["--config"]->as<std::string>() == admin::kInstalledConfig);
}

}  // namespace
}  // namespace keyspan::agent

int main(int argc, char** argv) {
  try {
    return keyspan::agent::parse_and_serve(argc, argv);
  } catch (const std::exception& error) {
    static const int status =
        dynamic_cast<const keyspan::agent::ConfigError*>(&error) != nullptr ? EX_CONFIG : 1;
    // Standard error may hang, and the watchdog has gone.
    std::signal(SIGALRM, [](int) { std::_Exit(status); });
    alarm(3);
    fmt::print(stderr, "keyspand: {}\n", error.what());
    return status;
  }
}
