#pragma once

#include <deque>
#include <optional>

#include "council/messages.h"
#include "model/network.h"

namespace keyspan::council {

// Carries messages: by datagram if they fit, by frame if not, and through a queue to this node itself.
class Post {
 public:
  Post(const Address& self, Network& network) : self_(self), network_(network) {}

  // Returns the size on the wire.
  size_t send(const Address& to, Message message);

  // Gets `news` to every recipient with a bounded number of sends. Those who get it pass it on.
  void spread(MapNews news, const std::vector<Address>& recipients);

  // Skips TCP's back-off before a frame is sent again.
  void reconnect(const Address& to);

  bool has_local() const { return !local_.empty(); }
  Message take_local();

  static std::optional<Message> parse(const Bytes& bytes);

 private:
  Address self_;
  Network& network_;
  std::deque<Message> local_;
};

}  // namespace keyspan::council
