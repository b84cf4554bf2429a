#include "cli/doctor/peer.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/codec.h"
#include "cli/doctor/doctor.h"
#include "transport/connection.h"
#include "transport/datagram_cipher.h"
#include "transport/sockets.h"

namespace keyspan::doctor {
namespace {

using transport::Connection;
using transport::DatagramCipher;

constexpr size_t kPadding = size_t{128} << 10;  // fills a packet at any MTU
constexpr int kEchoTries = 10;

// The transport's first frame, whose layout is the same in every release.
struct Hello {
  uint32_t version = 0;
  Address address;
  Lane lane = Lane::Council;

  KS_FIELDS(version, address, lane)
};

bool await(int socket, short events, std::chrono::milliseconds patience = kPatience) {
  pollfd ready{.fd = socket, .events = events};
  return poll(&ready, 1, patience / 1ms) > 0;
}

// From the address that the agent uses, so that packets take its path.
os::Fd connect_to(int type, uint32_t own_ip, const Address& peer) {
  os::Fd socket = transport::bound_socket(type, {own_ip, 0});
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

struct Silence {};

// Sends a frame and waits for one. Empty if the connection fails; throws Silence if it stands still.
std::optional<Bytes> exchange(Connection& connection, Bytes frame) {
  connection.queue(std::move(frame));
  std::optional<Bytes> answer;
  Connection::Failure failure = Connection::Failure::None;
  while (!answer && failure == Connection::Failure::None) {
    if (!await(connection.fd(), connection.wants_write() ? POLLIN | POLLOUT : POLLIN)) throw Silence();
    failure = connection.read([&](Bytes received) { answer = std::move(received); });
    if (failure == Connection::Failure::None) failure = connection.write();
  }
  return answer;
}

// As an agent would, but from port 0, so that it takes no agent's place there.
void greet(Connection& connection, uint32_t own_ip) try {
  connection.open_handshake();
  const std::optional<Bytes> frame =
      exchange(connection, encode(Hello{transport::kProtocolVersion, {own_ip, 0}}));
  const std::optional<Hello> answer = frame ? decode<Hello>(*frame) : std::nullopt;
  if (!answer) throw std::runtime_error("it does not hold this cluster key; copy one key file to every node");
  if (answer->version != transport::kProtocolVersion) {
    throw std::runtime_error(
        fmt::format("it speaks protocol version {} and this machine {}; install the same release on both",
                    answer->version, transport::kProtocolVersion));
  }
} catch (const Silence&) {
  throw std::runtime_error("it accepts a connection but says nothing; see its agent's log");
}

void check_large_segments(Connection& connection) try {
  if (!exchange(connection, Bytes(std::string(kPadding, 0))))
    throw std::runtime_error("it closed the connection; see its agent's log");
} catch (const Silence&) {
  throw std::runtime_error(
      "the path drops large TCP packets, which can get a node expelled; give both machines and every switch "
      "port between them the same MTU");
}

void check_datagrams(const transport::ClusterKey& key, uint32_t own_ip, const Address& peer) {
  const os::Fd socket = connect_to(SOCK_DGRAM, own_ip, peer);
  DatagramCipher cipher(key, transport::local_address(socket));
  const auto echoes = [&](size_t size) {
    std::array<char, DatagramCipher::kLargest> sealed{};
    for (int tries = 0; tries < kEchoTries; ++tries) {
      send(socket.get(), sealed.data(), cipher.seal(peer, Topic::Echo, Bytes(std::string(size, 0)), sealed),
           0);
      while (await(socket.get(), POLLIN, std::chrono::milliseconds(kPatience) / kEchoTries)) {
        const ssize_t count = recv(socket.get(), sealed.data(), sealed.size(), 0);
        const auto echo = cipher.open(peer, std::span(sealed).first(std::max<ssize_t>(count, 0)));
        if (echo && echo->plaintext.size() == size) return true;
      }
    }
    return false;
  };
  if (!echoes(0)) {
    throw std::runtime_error(
        fmt::format("it answers by TCP but not by UDP; open UDP port {} between all nodes", peer.port));
  }
  if (!echoes(kMaxEcho)) {
    constexpr size_t kIpAndUdpHeaders = 28;
    throw std::runtime_error(fmt::format(
        "the path drops large UDP packets, so calls stall and then take a slower way; let packets "
        "of {} bytes through, or their fragments",
        DatagramCipher::kLargest + kIpAndUdpHeaders));
  }
}

}  // namespace

void probe(const transport::ClusterKey& key, const transport::TlsContext& tls, uint32_t own_ip,
           const Address& peer) {
  Connection connection(connect_to(SOCK_STREAM, own_ip, peer), tls, transport::TlsSession::Role::Client);
  greet(connection, own_ip);
  check_large_segments(connection);
  check_datagrams(key, own_ip, peer);
}

}  // namespace keyspan::doctor
