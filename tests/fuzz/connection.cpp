// What arrives on the agent's port: bytes from a stranger, and a member's stream of frames.

#include "transport/connection.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "input.h"
#include "model/network.h"
#include "transport/datagram_cipher.h"
#include "transport/sockets.h"

namespace keyspan::fuzz {
namespace {

using transport::Connection;
using transport::TlsSession;

const transport::ClusterKey kKey(transport::Secret{1});
constexpr Address kLoopback{INADDR_LOOPBACK, 0};

// A Connection, and the blocking socket at its other end.
struct Wire {
  explicit Wire(const transport::TlsContext& tls) {
    static const os::Fd listener = transport::bound_socket(SOCK_STREAM, kLoopback);
    sockaddr address{};
    socklen_t size = sizeof(address);
    os::must(listen(listener.get(), 1) | getsockname(listener.get(), &address, &size), "listen");
    os::must(connect(peer.get(), &address, size), "connect");
    transport::set_option(peer, IPPROTO_TCP, TCP_NODELAY, 1);
    os::Fd accepted;
    while (!accepted) accepted = os::Fd(accept(listener.get(), nullptr, nullptr));
    connection.emplace(std::move(accepted), tls, TlsSession::Role::Server);
  }

  // False once the connection has failed.
  bool deliver(std::string_view bytes) {
    if (bytes.empty()) return true;
    KS_CHECK(send(peer.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes));
    const auto failure = connection->read([&](const Bytes& frame) { frames.emplace_back(frame); });
    return failure == Connection::Failure::None && connection->write() == failure;
  }

  os::Fd peer{socket(AF_INET, SOCK_STREAM, 0)};
  std::optional<Connection> connection;
  std::vector<std::string> frames;
};

void as_stranger(Wire& wire, Input input) {
  static transport::DatagramCipher cipher(kKey, kLoopback);
  const std::string_view bytes = input.rest();
  std::string datagram(bytes);
  KS_CHECK(!cipher.open(kLoopback, datagram));
  wire.deliver(bytes);
  KS_CHECK(wire.frames.empty() && !wire.connection->established());
}

std::vector<std::string> frames_of(Input stream) {
  std::vector<std::string> frames;
  for (std::string_view prefix; (prefix = stream.take(sizeof(uint32_t))).size() == sizeof(uint32_t);) {
    const auto length = Input(prefix).value<uint32_t>();
    const std::string_view frame = stream.take(length);
    if (frame.size() < length) break;
    frames.emplace_back(frame);
  }
  return frames;
}

void as_member(Wire& wire, const transport::TlsContext& tls, Input input) {
  TlsSession session(tls, TlsSession::Role::Client);
  std::string out;
  std::array<char, 4096> in{};
  for (size_t size = 0;; size = os::must(recv(wire.peer.get(), in.data(), in.size(), 0), "receive")) {
    KS_CHECK(session.decrypt({in.data(), size}, out, [](std::string_view) {}));
    KS_CHECK(wire.deliver(std::exchange(out, {})));
    if (session.established()) break;
  }
  std::string stream;
  do {
    const std::string_view piece = input.piece();
    stream += piece;
    if (!piece.empty()) session.encrypt(piece, out);
  } while (wire.deliver(std::exchange(out, {})) && !input.empty());
  KS_CHECK(wire.frames == frames_of(Input(stream)));
}

}  // namespace

void run(Input input) {
  static const transport::TlsContext tls(kKey);
  Wire wire(tls);
  if (input.value<uint8_t>() % 2 == 0) return as_stranger(wire, input);
  as_member(wire, tls, input);
}

}  // namespace keyspan::fuzz
