#include "spread/channel.h"

#include <poll.h>
#include <sys/socket.h>

#include <climits>

#include "base/codec.h"
#include "os/foreign.h"

namespace keyspan::spread {

Bytes to_bytes(const Message& message) { return encode(message); }
std::optional<Message> from_bytes(const Bytes& bytes) { return decode<Message>(bytes); }

void Channel::send(const Message& message) {
  queue(message);
  flush();
}

void Channel::queue(const Message& message) {
  const Bytes body = to_bytes(message);
  const uint32_t size = body.size();
  const bool was_short = out_.size() <= 2 * size_t{PIPE_BUF};
  out_.Append(copy_bytes(&size, sizeof size));
  out_.Append(body);
  if (was_short) out_.Flatten();
  if (out_.size() > kLargestBacklog) shutdown(socket_, SHUT_RDWR);
}

// After a failure, what the other end has sent can still be received.
void Channel::flush() {
  while (!out_.empty()) {
    const absl::string_view chunk = *out_.chunk_begin();
    const ssize_t sent = ::send(socket_, chunk.data(), chunk.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0 && errno == EAGAIN) return;
    if (sent < 0) shutdown(socket_, SHUT_RDWR);
    out_.RemovePrefix(sent < 0 ? out_.size() : sent);
  }
}

void Channel::drain() {
  for (pollfd room{socket_, POLLOUT}; has_backlog(); flush()) poll(&room, 1, -1);
}

uint32_t Channel::next_size() const {
  uint32_t size = 0;
  if (in_.size() >= sizeof size) copy_out(in_.Subcord(0, sizeof size), &size);
  return size;
}

bool Channel::has_message() const { return !broken_ && in_.size() >= sizeof(uint32_t) + next_size(); }

std::optional<Message> Channel::receive() {
  while (!broken_ && !has_message()) {
    std::array<char, 32 << 10> block;
    const long size = os::receive_plain(socket_, block.data(), block.size());
    if (size == -EAGAIN) return std::nullopt;
    if (size > 0) in_.Append(absl::string_view(block.data(), size));
    broken_ = size <= 0 || next_size() > kLargestMessage;
  }
  if (broken_) return std::nullopt;
  const uint32_t size = next_size();
  std::optional<Message> message = from_bytes(in_.Subcord(sizeof size, size));
  in_.RemovePrefix(sizeof size + size);
  broken_ = !message;
  return message;
}

std::optional<Message> Channel::await() {
  drain();
  for (pollfd news{socket_, POLLIN};; poll(&news, 1, -1)) {
    if (std::optional<Message> message = receive(); message || broken_) return message;
  }
}

short Channel::events() const { return has_backlog() ? POLLIN | POLLOUT : POLLIN; }

}  // namespace keyspan::spread
