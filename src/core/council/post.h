#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <optional>

#include "council/messages.h"
#include "council/timing.h"
#include "model/network.h"

namespace keyspan::council {

// Carries messages: by datagram if they fit, by frame if not, and through a queue to this node itself.
// To a peer that was heard only through a third node, a second copy goes back the same way.
class Post {
 public:
  Post(const Address& self, const Clock& clock, Network& network)
      : self_(self), clock_(clock), network_(network) {}

  // Returns the size on the wire.
  size_t send(const Address& to, Message message);

  // For a message that went unanswered. A frame takes a new connection, and a copy goes through a third node,
  // since datagrams may pass where no connection does.
  size_t resend(const Address& to, Message message);

  // Says who might carry a frame to an address.
  void set_carriers(std::function<std::optional<Address>(const Address& to)> next) {
    next_carrier_ = std::move(next);
  }

  // On a new direct connection, which leaves the council's own alone: there may be no way to replace that.
  void dial(const Address& to, const Message& message);

  // Gets `news` to every recipient with a bounded number of sends. Those who get it pass it on. The first
  // recipient of each group does: see tree.h. It also welcomes its group's newcomers. Returns those whom
  // nobody will.
  std::vector<Address> spread(MapNews news, const std::vector<Address>& recipients,
                              std::vector<Address> newcomers = {});

  // Skips TCP's back-off before a frame is sent again.
  void reconnect(const Address& to);

  bool has_local() const { return !local_.empty(); }
  Message take_local();

  // The third node through which `to` is reached, if the direct path is broken.
  std::optional<Address> detour(const Address& to) const;

  // Lets `to` learn of a way back through `via`, should the direct path be broken.
  void offer_detour(const Address& to, const Address& via);

  // Passes on a message from `from`, which has no path to `to`.
  void relay(const Address& from, const Address& to, const Message& message);

  // Decodes what the network brought, and names its first sender. Nothing if it is malformed or for another.
  std::optional<std::pair<Address, Message>> open(const Address& from, const Bytes& bytes);

 private:
  struct Detour {
    Address via;
    Time until;
    Time heard_directly_at = kLongAgo;
  };

  void transmit(const Address& to, Bytes bytes);
  void note_detour(const Relayed& relayed, const Address& via);
  bool hears_directly(const Detour& detour) const;

  Address self_;
  const Clock& clock_;
  Network& network_;
  absl::btree_map<Address, Detour> detours_;
  std::deque<Message> local_;
  std::function<std::optional<Address>(const Address&)> next_carrier_;
};

}  // namespace keyspan::council
