#include "transport/sockets.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netdb.h>

#include <memory>

namespace keyspan::transport {

sockaddr_in to_sockaddr(const Address& address) {
  return {AF_INET, htons(address.port), {htonl(address.ip)}};
}

Address from_sockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

Address resolve(const std::string& text, uint16_t default_port) {
  const size_t colon = text.rfind(':');
  uint32_t port = default_port;
  if (colon != std::string::npos &&
      (!absl::SimpleAtoi(text.substr(colon + 1), &port) || port == 0 || port > 65535)) {
    throw std::runtime_error(fmt::format("bad port in the address \"{}\": write HOST or HOST:PORT", text));
  }
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(text.substr(0, colon).c_str(), nullptr, &hints, &found); error != 0) {
    throw std::runtime_error(fmt::format("no IPv4 address for \"{}\": {}", text, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  return {from_sockaddr(*reinterpret_cast<sockaddr_in*>(found->ai_addr)).ip, static_cast<uint16_t>(port)};
}

uint32_t local_ip_towards(const Address& peer) {
  const os::Fd socket = bound_socket(SOCK_DGRAM, {});
  sockaddr_in address = to_sockaddr(peer);
  socklen_t size = sizeof(address);
  os::must(connect(socket.get(), reinterpret_cast<sockaddr*>(&address), size),
           "no route to " + to_string(peer));
  os::must(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size),
           "read a socket's address");
  return from_sockaddr(address).ip;
}

os::Fd bound_socket(int type, const Address& address, bool shared) {
  os::Fd socket(os::must(::socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot make a socket"));
  if (type == SOCK_STREAM) {
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  }
  if (shared) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  const sockaddr_in local = to_sockaddr(address);
  const std::string failure = "cannot listen on " + to_string(address);
  os::must(bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)), failure);
  return socket;
}

void set_option(const os::Fd& socket, int level, int option, int value) {
  os::must(setsockopt(socket.get(), level, option, &value, sizeof(value)), "cannot set a socket option");
}

}  // namespace keyspan::transport
