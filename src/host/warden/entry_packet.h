#pragma once

// The packets of entry.sock. All in this header, so that the privileged entry program links none of the
// warden.

#include <poll.h>

#include <array>
#include <optional>
#include <string>

#include "abi/entry_protocol.h"
#include "os/packet.h"

namespace keyspan::warden {

// In the run directory. It greets root with a Welcome that carries the FUSE connections for /proc/sysvipc and
// kCopiesPath.
inline constexpr char kListingsSocket[] = "listings.sock";

struct Packet {
  EntryPacket kind{};
  std::string text;
  std::array<os::Fd, 5> descriptors;
};

inline bool send_packet(int socket, EntryPacket kind, std::string_view text = {},
                        std::span<const int> descriptors = {}) {
  const std::string bytes = static_cast<char>(kind) + std::string(text.substr(0, kMaxEntryPacket - 1));
  return os::send_packet(socket, bytes.data(), bytes.size(), descriptors);
}

// Nothing if the connection has ended, or no packet is there.
inline std::optional<Packet> receive_packet(int socket) {
  std::array<char, kMaxEntryPacket> bytes;
  Packet packet;
  long size = os::receive_packet(socket, bytes.data(), bytes.size(), packet.descriptors);
  // A peer that closed without reading leaves an error in front of its last words.
  if (size == -ECONNRESET) size = os::receive_packet(socket, bytes.data(), bytes.size(), packet.descriptors);
  if (size <= 0 || size > kMaxEntryPacket) return std::nullopt;
  packet.kind = static_cast<EntryPacket>(bytes[0]);
  packet.text.assign(bytes.data() + 1, size - 1);
  return packet;
}

// Waits for a packet, or the connection's end.
inline std::optional<Packet> await_packet(const os::Fd& socket) {
  pollfd readable{.fd = socket.get(), .events = POLLIN};
  if (socket) TEMP_FAILURE_RETRY(poll(&readable, 1, -1));
  return receive_packet(socket.get());
}

}  // namespace keyspan::warden
