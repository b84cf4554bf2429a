#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <functional>
#include <memory>

#include "os/event_loop.h"
#include "transport/datagram_cipher.h"

namespace keyspan::transport {

// Sealed datagrams, in batches. Data packets have a socket of their own on the same port, so that a lease
// never waits behind calls.
class Datagrams {
 public:
  struct Handlers {
    std::function<void(const Address& from, Topic topic, const Bytes& datagram)> on_datagram;
    std::function<void(const Address& from)> on_stranger;
  };

  // Throws if it cannot listen on `self`.
  Datagrams(os::EventLoop& loop, const Address& self, const ClusterKey& key, Handlers handlers);

  // A data packet may wait for flush(). Any other leaves at once.
  void send(const Address& to, Topic topic, const Bytes& datagram);

  // True if there was anything to send.
  bool flush();
  bool needs_flush() const { return queued_ > 0; }

 private:
  // Room for one call of sendmmsg or recvmmsg.
  struct Batch {
    static constexpr size_t kSize = 64;

    Batch();
    std::span<char> received(size_t i) { return {buffers[i].data(), messages[i].msg_len}; }

    std::array<mmsghdr, kSize> messages{};
    std::array<iovec, kSize> parts{};
    std::array<sockaddr_in, kSize> addresses{};
    std::array<std::array<char, DatagramCipher::kLargest>, kSize> buffers;
  };

  struct Socket {
    Socket(const Address& self, int buffer_size);

    os::Fd fd;
    os::EventLoop::Watch watch;
    std::unique_ptr<Batch> in = std::make_unique<Batch>();
  };

  void receive_control();
  void receive_data_packets();
  bool deliver(const Address& from, std::span<char> sealed);

  DatagramCipher cipher_;
  const Handlers handlers_;
  Socket control_;
  Socket data_packets_;
  std::unique_ptr<Batch> out_ = std::make_unique<Batch>();
  size_t queued_ = 0;
};

}  // namespace keyspan::transport
