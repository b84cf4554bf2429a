#pragma once

#include <netinet/in.h>

#include <string>

#include "model/ids.h"
#include "os/fd.h"

namespace keyspan::transport {

// Raised whenever agents of two releases could not work together.
inline constexpr uint32_t kProtocolVersion = 8;

inline constexpr uint16_t kDefaultPort = 7460;

sockaddr_in to_sockaddr(const Address& address);
Address from_sockaddr(const sockaddr_in& address);

// Turns HOST or HOST:PORT into an address. Throws if it cannot.
Address resolve(const std::string& text, uint16_t default_port = kDefaultPort);

// This machine's address. In place of HOST, `text` may also have an interface, or a subnet such
// as 10.1.0.0/16.
Address resolve_own(const std::string& text, uint16_t default_port);

// The address from which this machine reaches `peer`. Sends nothing.
uint32_t local_ip_towards(const Address& peer);

// A non-blocking socket of the given type, bound to `address`. Throws if it cannot. Sockets of one user
// may have the same address if all are `shared`.
os::Fd bound_socket(int type, const Address& address, bool shared = false);

Address local_address(const os::Fd& socket);

void set_option(const os::Fd& socket, int level, int option, int value);

}  // namespace keyspan::transport
