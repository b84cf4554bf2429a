#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "cli/admin_client.h"
#include "cli/doctor/doctor.h"
#include "cli/doctor/peer.h"
#include "disk/record_file.h"
#include "transport/sockets.h"

namespace keyspan::doctor {
namespace {

using cli::Json;

constexpr size_t kProbesAtOnce = 200;

void probe_all(Report& report, const transport::ClusterKey& key, const Address& self,
               std::set<Address> peers) {
  const transport::TlsContext tls(key);
  peers.erase(self);
  while (!peers.empty()) {
    std::vector<std::pair<Address, std::future<void>>> probes;
    while (!peers.empty() && probes.size() < kProbesAtOnce) {
      const Address peer = peers.extract(peers.begin()).value();
      probes.emplace_back(
          peer, std::async(std::launch::async, probe, std::cref(key), std::cref(tls), self.ip, peer));
    }
    for (auto& each : probes) report.check("peer " + to_string(each.first), [&] { each.second.get(); });
  }
}

void check_free(int type, const Address& address, std::string_view key) try {
  transport::bound_socket(type, address);
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format("{} {}; free that port, or change `{}`",
                                       type == SOCK_STREAM ? "TCP:" : "UDP:", error.what(), key));
}

// Past gc_thresh3 the kernel drops packets for a new neighbour. Past gc_thresh2 it forgets those idle for 5
// s. Only the first network namespace shows the limits.
void check_neighbours(size_t nodes) {
  constexpr size_t kOtherHosts = 64;
  const auto is_short = [&](const std::string& limit) {
    size_t room = 0;
    return std::ifstream("/proc/sys/net/ipv4/neigh/default/" + limit) >> room && room < nodes + kOtherHosts;
  };
  const std::string remedy =
      fmt::format("set the sysctls net.ipv4.neigh.default.gc_thresh2 to {} and gc_thresh3 to {}",
                  4 * (nodes + kOtherHosts), 8 * (nodes + kOtherHosts));
  if (is_short("gc_thresh3"))
    throw std::runtime_error(
        fmt::format("it is too small for {} nodes, so packets can be lost; {}", nodes, remedy));
  if (is_short("gc_thresh2"))
    throw Warning(fmt::format("it keeps forgetting some of {} nodes, which delays calls; {}", nodes, remedy));
}

// The agent makes a missing folder, and must understand the log in one that exists.
void read_data_dir(const std::filesystem::path& data_dir) {
  std::filesystem::path nearest = std::filesystem::absolute(data_dir);
  const bool is_missing = !exists(nearest);
  while (!exists(symlink_status(nearest))) nearest = nearest.parent_path();
  if (!is_directory(nearest) || (is_missing && access(nearest.c_str(), W_OK) != 0))
    throw std::runtime_error(
        fmt::format("{} is not a folder that can be written to; change `data_dir`", nearest.string()));
  disk::read_records(data_dir);
}

void check_data_dir(const std::filesystem::path& data_dir) {
  constexpr Duration kDiskPatience = 10s;
  std::packaged_task<void()> reading(std::bind_front(read_data_dir, data_dir));
  std::future<void> outcome = reading.get_future();
  std::thread(std::move(reading)).detach();
  if (outcome.wait_for(kDiskPatience) != std::future_status::ready)
    throw std::runtime_error("its disk does not answer; mend it, or change `data_dir`");
  outcome.get();
}

void check_agent(const std::optional<Json>& status) {
  if (!status)
    throw Warning("none answers; start it with `systemctl start keyspan`, and see its log if it ends again");
  if (status->value("awaits_founding", false))
    throw std::runtime_error(cli::printable(status->at("waiting_for")));
  if (!status->at("serving")) {
    throw std::runtime_error(
        fmt::format("not serving: {}; if most of the council's peers are ok below, open their UDP port too, "
                    "and see the agent's log",
                    cli::printable(status->at("waiting_for"))));
  }
}

void check_members(const Json& status) {
  std::vector<std::string> unwell;
  for (const Json& node : status.at("nodes")) {
    if (node.at("state") == "suspected" || node.at("state") == "expelled")
      unwell.push_back(cli::printable(node.at("name")));
  }
  if (status.at("shards").at("lost") != 0)
    throw std::runtime_error("shards are lost; see `keyspan recover --help`");
  if (!unwell.empty()) {
    throw Warning(
        fmt::format("the council does not hear {}; run `keyspan doctor` there", fmt::join(unwell, ", ")));
  }
  if (const int exposed = status.at("shards_in_one_domain");
      exposed > 0 && status.at("shards").at("repairing") == 0) {
    throw Warning(fmt::format(
        "{} shards have all their copies in one domain; start or add machines in the others", exposed));
  }
}

// A list that is only shorter or longer than this machine's has a name without an address.
void check_council_addresses(const std::filesystem::path& run_dir, const std::vector<Address>& listed) {
  constexpr size_t kMostNamed = 8;
  std::set<std::string> present;
  for (const Address& address : listed) present.insert(to_string(address));
  const Json answers =
      cli::ask_agent(run_dir, {{"command", "roll-call"}, {"patience_ms", kPatience / 1ms}}, 3 * kPatience);
  std::vector<std::string> stale;
  for (const auto& [name, answer] : answers.items()) {
    const auto used = answer.value("council", present);
    if (!std::ranges::includes(used, present) && !std::ranges::includes(present, used))
      stale.push_back(cli::printable(name));
  }
  if (stale.empty()) return;
  if (stale.size() > kMostNamed) {
    const size_t others = stale.size() - kMostNamed;
    stale.resize(kMostNamed);
    stale.push_back(fmt::format("and {} more", others));
  }
  throw std::runtime_error(fmt::format(
      "`council` here means {}, but the agents of {} use other addresses, so fewer crashes can freeze the "
      "cluster; they follow a name to its new address within a minute, so if this lasts, fix the name "
      "service there; if the setting has changed, run `keyspan shutdown` and start every agent",
      fmt::join(present, ", "), fmt::join(stale, ", ")));
}

}  // namespace

void examine_cluster(Report& report, const agent::Config& config, const node::Options& options) {
  const Address& self = options.identity.address;
  std::optional<transport::ClusterKey> key;
  report.check("key", [&] { key = transport::ClusterKey::read(config.key_file); });
  report.check("run_dir", [&] { agent::check_run_dir(config.run_dir); });

  const std::optional<Json> status = cli::try_status(config.run_dir, kPatience);
  std::set<Address> peers(options.council.begin(), options.council.end());
  report.check("agent", [&] { check_agent(status); });
  if (status) {
    report.check("members", [&] { check_members(*status); });
    if (!status->at("nodes").empty())
      report.check("council addresses", [&] { check_council_addresses(config.run_dir, options.council); });
    for (const Json& node : status->at("nodes")) peers.insert(transport::resolve(node.at("address")));
  } else {
    report.check("data_dir", [&] { check_data_dir(config.data_dir); });
    report.check("ports", [&] {
      for (const int type : {SOCK_STREAM, SOCK_DGRAM}) check_free(type, self, "listen");
      if (const auto metrics = agent::metrics_address(config, options))
        check_free(SOCK_STREAM, *metrics, "metrics");
    });
  }
  peers.insert(self);
  report.check("neighbour table", [&] { check_neighbours(peers.size()); });
  if (key) probe_all(report, *key, self, std::move(peers));
}

}  // namespace keyspan::doctor
