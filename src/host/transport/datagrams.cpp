#include "transport/datagrams.h"

#include <linux/filter.h>

#include "transport/sockets.h"

namespace keyspan::transport {
namespace {

constexpr int kControlBuffer = 8 << 20;  // a round of renewals from every node, several times over
constexpr int kParcelBuffer = 32 << 20;  // about 25 full parcels from each of 1,000 nodes
constexpr int kControlReadsPerTurn = 16;
constexpr int kParcelReadsPerTurn = 4;

// Has the kernel give parcels to the second socket that was bound to this address, and the rest to the first.
void steer_by_topic(const os::Fd& socket) {
  sock_filter code[]{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(Topic::Parcels), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  };
  const sock_fprog program{std::size(code), code};
  os::must(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
           "cannot steer datagrams");
}

// One that the kernel refuses counts as lost.
void send_to(int socket, const Address& to, std::string_view sealed) {
  const sockaddr_in address = to_sockaddr(to);
  sendto(socket, sealed.data(), sealed.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof(address));
}

}  // namespace

Datagrams::Batch::Batch() {
  for (size_t i = 0; i < kSize; ++i) {
    parts[i] = {buffers[i].data(), buffers[i].size()};
    messages[i] = {{&addresses[i], sizeof(sockaddr_in), &parts[i], 1}};
  }
}

Datagrams::Socket::Socket(const Address& self, int buffer_size) : fd(bound_socket(SOCK_DGRAM, self, true)) {
  set_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, buffer_size);
  set_option(fd, SOL_SOCKET, SO_SNDBUFFORCE, buffer_size);
}

Datagrams::Datagrams(os::EventLoop& loop, const Address& self, const ClusterKey& key, Handlers handlers)
    : loop_(loop),
      cipher_(key, self),
      handlers_(std::move(handlers)),
      control_(self, kControlBuffer),
      parcels_(self, kParcelBuffer) {
  steer_by_topic(control_.fd);
  control_.watch = loop.watch(control_.fd.get(), EPOLLIN, [this](uint32_t) { receive_control(); });
  parcels_.watch = loop.watch(parcels_.fd.get(), EPOLLIN, [this](uint32_t) { receive_parcels(); });
}

void Datagrams::send(const Address& to, Topic topic, const Bytes& datagram) {
  std::array<char, DatagramCipher::kLargest> room;
  const std::string_view sealed(room.data(), cipher_.seal(to, topic, datagram, room));
  if (topic != Topic::Parcels) {
    send_to(control_.fd.get(), to, sealed);
  } else if (!sealed.empty()) {
    queued_.emplace_back(to, sealed);
  }
}

bool Datagrams::flush() {
  if (queued_.empty()) return false;
  loop_.offload([socket = parcels_.fd.get(), parcels = std::exchange(queued_, {})] {
    for (const auto& [to, sealed] : parcels) send_to(socket, to, sealed);
  });
  return true;
}

bool Datagrams::deliver(const Address& from, std::span<char> sealed) {
  const std::optional<DatagramCipher::Opened> opened = cipher_.open(from, sealed);
  if (!opened) return false;
  const Bytes datagram = copy_bytes(opened->plaintext.data(), opened->plaintext.size());
  if (opened->topic == Topic::Echo) {
    send(from, Topic::EchoReply, datagram);
  } else {
    handlers_.on_datagram(from, opened->topic, datagram);
  }
  return true;
}

void Datagrams::receive_control() {
  Batch& batch = *control_.in;
  for (int reads = 0, count = Batch::kSize; reads < kControlReadsPerTurn && count == Batch::kSize; ++reads) {
    count = recvmmsg(control_.fd.get(), batch.messages.data(), Batch::kSize, 0, nullptr);
    for (int i = 0; i < count; ++i) {
      const Address from = from_sockaddr(batch.addresses[i]);
      if (!deliver(from, batch.received(i)) && !cipher_.knows(from)) handlers_.on_stranger(from);
    }
  }
}

// One that does not open is no sign of a stranger: it may be meant for an earlier agent at this address.
void Datagrams::receive_parcels() {
  Batch& batch = *parcels_.in;
  for (int reads = 0, count = Batch::kSize; reads < kParcelReadsPerTurn && count == Batch::kSize; ++reads) {
    count = recvmmsg(parcels_.fd.get(), batch.messages.data(), Batch::kSize, 0, nullptr);
    bool caught_up = false;
    for (int i = 0; i < count; ++i) {
      const Address from = from_sockaddr(batch.addresses[i]);
      // The datagram with its sender's key came first, but may be unread.
      if (!cipher_.knows(from) && !std::exchange(caught_up, true)) receive_control();
      deliver(from, batch.received(i));
    }
  }
}

}  // namespace keyspan::transport
