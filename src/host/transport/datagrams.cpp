#include "transport/datagrams.h"

#include <linux/filter.h>

#include "transport/sockets.h"

namespace keyspan::transport {
namespace {

constexpr int kControlBuffer = 8 << 20;      // a round of renewals from every node, several times over
constexpr int kDataPacketBuffer = 32 << 20;  // about 25 full data packets from each of 1,000 nodes
constexpr int kControlReadsPerTurn = 16;
constexpr int kDataPacketReadsPerTurn = 4;

// Has the kernel give data packets to the second socket that was bound to this address, and the rest to the
// first.
void steer_by_topic(const os::Fd& socket) {
  sock_filter code[]{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(Topic::DataPackets), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  };
  const sock_fprog program{std::size(code), code};
  os::must(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
           "cannot steer datagrams");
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
    : cipher_(key, self),
      handlers_(std::move(handlers)),
      control_(self, kControlBuffer),
      data_packets_(self, kDataPacketBuffer) {
  steer_by_topic(control_.fd);
  control_.watch = loop.watch_first(control_.fd.get(), [this](uint32_t) { receive_control(); });
  data_packets_.watch =
      loop.watch(data_packets_.fd.get(), EPOLLIN, [this](uint32_t) { receive_data_packets(); });
}

void Datagrams::send(const Address& to, Topic topic, const Bytes& datagram) {
  out_->addresses[queued_] = to_sockaddr(to);
  out_->parts[queued_].iov_len = cipher_.seal(to, topic, datagram, out_->buffers[queued_]);
  if (topic != Topic::DataPackets) {
    sendmsg(control_.fd.get(), &out_->messages[queued_].msg_hdr, 0);
  } else if (out_->parts[queued_].iov_len > 0) {
    if (++queued_ == Batch::kSize) flush();
  }
}

bool Datagrams::flush() {
  // One that the kernel refuses counts as lost.
  for (size_t sent = 0; sent < queued_;)
    sent += std::max(1, sendmmsg(data_packets_.fd.get(), &out_->messages[sent], queued_ - sent, 0));
  return std::exchange(queued_, 0) > 0;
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
void Datagrams::receive_data_packets() {
  Batch& batch = *data_packets_.in;
  for (int reads = 0, count = Batch::kSize; reads < kDataPacketReadsPerTurn && count == Batch::kSize;
       ++reads) {
    count = recvmmsg(data_packets_.fd.get(), batch.messages.data(), Batch::kSize, 0, nullptr);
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
