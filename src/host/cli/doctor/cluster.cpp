#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <future>
#include <set>

#include "base/codec.h"
#include "cli/admin_client.h"
#include "cli/doctor/doctor.h"
#include "transport/connection.h"
#include "transport/sockets.h"

namespace keyspan::doctor {
namespace {

using cli::Json;
using transport::Connection;

constexpr auto kPatience = 3s;
constexpr size_t kProbesAtOnce = 200;

// The transport's first frame, whose layout is the same in every release.
struct Hello {
  uint32_t version = 0;
  Address address;
  Lane lane = Lane::Council;

  KS_FIELDS(version, address, lane)
};

bool await(int socket, short events) {
  pollfd ready{.fd = socket, .events = events};
  return poll(&ready, 1, kPatience / 1ms) > 0;
}

os::Fd connect_to(const Address& peer) {
  os::Fd socket = transport::bound_socket(SOCK_STREAM, {});
  const sockaddr_in remote = transport::to_sockaddr(peer);
  int error =
      connect(socket.get(), reinterpret_cast<const sockaddr*>(&remote), sizeof remote) == 0 ? 0 : errno;
  if (socklen_t size = sizeof error; error == EINPROGRESS) {
    error = ETIMEDOUT;
    if (await(socket.get(), POLLOUT)) getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  }
  if (error == ECONNREFUSED) throw Warning("no agent listens there; start it");
  if (error != 0) {
    throw std::runtime_error(
        fmt::format("{}; check that the machine is up, and open TCP and UDP port {} between all nodes",
                    strerror(error), peer.port));
  }
  return socket;
}

// Greets the peer as an agent would, but from port 0, so that it takes no agent's place there.
void probe(const transport::TlsContext& tls, const Address& self, const Address& peer) {
  Connection connection(connect_to(peer), tls, transport::TlsSession::Role::Client);
  connection.open_handshake();
  connection.queue(encode(Hello{transport::kProtocolVersion, {self.ip, 0}}));
  std::optional<Hello> answer;
  Connection::Failure failure = Connection::Failure::None;
  for (int turn = 0; turn < 100 && !answer && failure == Connection::Failure::None; ++turn) {
    while (connection.wants_write() && failure == Connection::Failure::None) failure = connection.write();
    if (!await(connection.fd(), POLLIN))
      throw std::runtime_error("it accepts a connection but says nothing; see its agent's log");
    failure = connection.read([&](const Bytes& frame) {
      if (!answer) answer = decode<Hello>(frame);
    });
  }
  if (!answer) throw std::runtime_error("it does not hold this cluster key; copy one key file to every node");
  if (answer->version != transport::kProtocolVersion) {
    throw std::runtime_error(
        fmt::format("it speaks protocol version {} and this machine {}; install the same release on both",
                    answer->version, transport::kProtocolVersion));
  }
}

void probe_all(Report& report, const transport::ClusterKey& key, const Address& self,
               std::set<Address> peers) {
  const transport::TlsContext tls(key);
  peers.erase(self);
  while (!peers.empty()) {
    std::vector<std::pair<Address, std::future<void>>> probes;
    while (!peers.empty() && probes.size() < kProbesAtOnce) {
      const Address peer = peers.extract(peers.begin()).value();
      probes.emplace_back(peer, std::async(std::launch::async, probe, std::cref(tls), self, peer));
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

void check_agent(const std::optional<Json>& status) {
  if (!status) throw Warning("none answers; start it with `systemctl start keyspan`");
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
}

}  // namespace

void examine_cluster(Report& report, const agent::Config& config, const node::Options& options) {
  const Address& self = options.identity.address;
  std::optional<transport::ClusterKey> key;
  report.check("key", [&] { key = transport::ClusterKey::read(config.key_file); });

  const std::optional<Json> status = cli::try_status(config.run_dir, kPatience);
  std::set<Address> peers(options.council.begin(), options.council.end());
  report.check("agent", [&] { check_agent(status); });
  if (status) {
    report.check("members", [&] { check_members(*status); });
    for (const Json& node : status->at("nodes")) peers.insert(transport::resolve(node.at("address")));
  } else {
    report.check("ports", [&] {
      for (const int type : {SOCK_STREAM, SOCK_DGRAM}) check_free(type, self, "listen");
      if (const auto metrics = agent::metrics_address(config, options))
        check_free(SOCK_STREAM, *metrics, "metrics");
    });
  }
  if (key) probe_all(report, *key, self, std::move(peers));
}

}  // namespace keyspan::doctor
