#include "os/packet.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/check.h"

namespace keyspan::os {
namespace {

struct alignas(cmsghdr) Rights : std::array<char, CMSG_SPACE(kMaxPacketDescriptors * sizeof(int))> {};

}  // namespace

bool send_packet(int socket, const void* data, size_t size, std::span<const int> descriptors) {
  KS_CHECK(descriptors.size() <= kMaxPacketDescriptors);
  iovec part{const_cast<void*>(data), size};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  Rights rights{};
  if (!descriptors.empty()) {
    message.msg_control = rights.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {
        .cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL | MSG_DONTWAIT) >= 0;
}

long receive_packet(int socket, void* data, size_t size, std::span<Fd> descriptors) {
  KS_CHECK(descriptors.size() <= kMaxPacketDescriptors);
  iovec part{data, size};
  Rights rights{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = rights.data(),
                 .msg_controllen = CMSG_LEN(descriptors.size() * sizeof(int))};
  const ssize_t received = recvmsg(socket, &message, MSG_CMSG_CLOEXEC | MSG_DONTWAIT | MSG_TRUNC | MSG_PEEK);
  if (received < 0) return -errno;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    const auto* numbers = reinterpret_cast<const int*>(CMSG_DATA(header));
    for (size_t i = 0; i < (header->cmsg_len - CMSG_LEN(0)) / sizeof(int); ++i)
      descriptors[i] = Fd(numbers[i]);
  }
  take_peeked(socket, nullptr, 0);
  return received;
}

// A hang-up since the first look is reported ahead of the packet.
void take_peeked(int socket, void* data, size_t size) {
  if (recv(socket, data, size, MSG_DONTWAIT) < 0 && errno == ECONNRESET)
    recv(socket, data, size, MSG_DONTWAIT);
}

}  // namespace keyspan::os
