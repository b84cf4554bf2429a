#pragma once

// The packets of entry.sock. All in this header, so that the privileged entry program links nothing else.

#include <sys/socket.h>

#include <array>
#include <cstring>
#include <optional>
#include <span>
#include <string>

#include "os/fd.h"
#include "warden/entry_protocol.h"

namespace keyspan::warden {

struct Packet {
  static constexpr size_t kDescriptors = 2;  // in a Welcome

  EntryPacket kind{};
  std::string text;
  std::array<os::Fd, kDescriptors> descriptors;
};

// Never blocks.
inline bool send_packet(int socket, EntryPacket kind, std::string_view text = {},
                        std::span<const int> descriptors = {}) {
  std::string bytes = static_cast<char>(kind) + std::string(text.substr(0, kMaxEntryPacket - 1));
  iovec part{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(Packet::kDescriptors * sizeof(int))> rights{};
  if (descriptors.size() == Packet::kDescriptors) {
    message.msg_control = rights.data();
    message.msg_controllen = rights.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT) > 0;
}

// Nothing if the connection has ended.
inline std::optional<Packet> receive_packet(int socket) {
  std::array<char, kMaxEntryPacket> bytes;
  iovec part{bytes.data(), bytes.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(Packet::kDescriptors * sizeof(int))> rights{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = rights.data(), .msg_controllen = rights.size()};
  ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket, &message, MSG_CMSG_CLOEXEC));
  // A peer that closed without reading leaves an error in front of its last words.
  if (size < 0 && errno == ECONNRESET) size = recvmsg(socket, &message, MSG_CMSG_CLOEXEC);
  if (size <= 0) return std::nullopt;
  Packet packet{.kind = static_cast<EntryPacket>(bytes[0]), .text = std::string(bytes.data() + 1, size - 1)};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    const auto* received = reinterpret_cast<const int*>(CMSG_DATA(header));
    for (size_t i = 0; i < (header->cmsg_len - CMSG_LEN(0)) / sizeof(int); ++i)
      packet.descriptors.at(i) = os::Fd(received[i]);
  }
  return packet;
}

}  // namespace keyspan::warden
