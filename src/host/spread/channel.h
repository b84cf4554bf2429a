#pragma once

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "spread/protocol.h"

namespace keyspan::spread {

Bytes to_bytes(const Message& message);
std::optional<Message> from_bytes(const Bytes& bytes);

using Send = std::function<void(const Message&)>;

// Messages on a Unix stream socket, which it borrows. Only drain() and await() block.
class Channel {
 public:
  static constexpr size_t kLargestMessage = 1 << 20;
  static constexpr int64_t kLargestPiece = kLargestMessage / 2;  // of a read or write
  static constexpr size_t kLargestBacklog = 8 << 20;             // above the windows of all streams together

  explicit Channel(int socket) : socket_(socket) {}

  void send(const Message& message);
  void queue(const Message& message);  // it goes with the next send or flush
  void flush();
  void drain();
  bool has_backlog() const { return !out_.empty(); }

  // Nothing if no whole message has come.
  std::optional<Message> receive();

  // Sends what is queued, and waits for a message. Nothing if it is broken.
  std::optional<Message> await();

  // Whether receive() has one without reading.
  bool has_message() const;

  // It has nothing left to send, and has read nothing that it has not given.
  bool is_idle() const { return in_.empty() && out_.empty(); }

  // The other end has hung up, sent nonsense, or let too much pile up.
  bool is_broken() const { return broken_; }

  int socket() const { return socket_; }
  short events() const;  // to poll for

 private:
  uint32_t next_size() const;

  int socket_;
  Bytes in_;
  Bytes out_;
  bool broken_ = false;
};

}  // namespace keyspan::spread
