#include "transport/sockets.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <netdb.h>

#include <memory>
#include <set>
#include <vector>

namespace keyspan::transport {
namespace {

std::pair<std::string, uint16_t> split(const std::string& text, uint16_t default_port) {
  const size_t colon = text.rfind(':');
  uint32_t port = default_port;
  if (colon != std::string::npos &&
      (!absl::SimpleAtoi(text.substr(colon + 1), &port) || port == 0 || port > 65535)) {
    throw std::runtime_error(fmt::format("bad port in the address \"{}\": write HOST or HOST:PORT", text));
  }
  return {text.substr(0, colon), port};
}

// Each with its interface.
std::vector<std::pair<std::string, uint32_t>> own_ips() {
  ifaddrs* first = nullptr;
  os::must(getifaddrs(&first), "cannot list this machine's addresses");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<std::pair<std::string, uint32_t>> ips;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == AF_INET)
      ips.emplace_back(each->ifa_name, from_sockaddr(*reinterpret_cast<sockaddr_in*>(each->ifa_addr)).ip);
  }
  return ips;
}

uint32_t ip_in_subnet(const std::string& subnet) {
  const size_t slash = subnet.find('/');
  in_addr network{};
  uint32_t bits = 0;
  if (inet_pton(AF_INET, subnet.substr(0, slash).c_str(), &network) != 1 ||
      !absl::SimpleAtoi(subnet.substr(slash + 1), &bits) || bits > 32) {
    throw std::runtime_error(fmt::format("bad subnet {:?}: write it as in 10.1.0.0/16", subnet));
  }
  std::set<uint32_t> found;
  for (const auto& [interface, ip] : own_ips()) {
    if (uint64_t{ip ^ ntohl(network.s_addr)} >> (32 - bits) == 0) found.insert(ip);
  }
  if (found.empty()) throw std::runtime_error(fmt::format("this machine has no address in {}", subnet));
  if (found.size() > 1) {
    throw std::runtime_error(
        fmt::format("this machine has {} addresses in {}: name one, or its interface", found.size(), subnet));
  }
  return *found.begin();
}

}  // namespace

sockaddr_in to_sockaddr(const Address& address) {
  return {AF_INET, htons(address.port), {htonl(address.ip)}};
}

Address from_sockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

Address resolve(const std::string& text, uint16_t default_port) {
  const auto [host, port] = split(text, default_port);
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw std::runtime_error(fmt::format("no IPv4 address for \"{}\": {}", text, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  return {from_sockaddr(*reinterpret_cast<sockaddr_in*>(found->ai_addr)).ip, port};
}

Address resolve_own(const std::string& text, uint16_t default_port) {
  const auto [place, port] = split(text, default_port);
  if (place.find('/') != std::string::npos) return {ip_in_subnet(place), port};
  std::set<std::string> interfaces;
  for (const auto& [interface, ip] : own_ips()) {
    if (interface == place) return {ip, port};  // the primary one comes first
    interfaces.insert(interface);
  }
  try {
    return resolve(text, default_port);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the interfaces that have one are {}", error.what(), fmt::join(interfaces, ", ")));
  }
}

uint32_t local_ip_towards(const Address& peer) {
  const os::Fd socket = bound_socket(SOCK_DGRAM, {});
  const sockaddr_in address = to_sockaddr(peer);
  os::must(connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
           "no route to " + to_string(peer));
  return local_address(socket).ip;
}

Address local_address(const os::Fd& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  os::must(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size),
           "read a socket's address");
  return from_sockaddr(address);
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
