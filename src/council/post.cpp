#include "council/post.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::council {
namespace {

// Two levels reach 1,056 nodes.
constexpr size_t kFanOut = 32;

}  // namespace

size_t Post::send(const Address& to, Message message) {
  if (to == self_) {
    local_.push_back(std::move(message));
    return 0;
  }
  Bytes bytes = encode(message);
  const size_t size = bytes.size();
  if (size <= kMaxDatagram) {
    network_.send_datagram(to, Topic::Council, bytes);
  } else {
    network_.send(to, Lane::Council, std::move(bytes));
  }
  return size;
}

void Post::spread(MapNews news, const std::vector<Address>& recipients) {
  const size_t groups = std::min(recipients.size(), KS_BAD_LUCK("council: narrow tree") ? 2 : kFanOut);
  for (size_t group = 0; group < groups; ++group) {
    news.pass_on.clear();
    for (size_t i = group + groups; i < recipients.size(); i += groups) news.pass_on.push_back(recipients[i]);
    send(recipients[group], news);
  }
}

void Post::reconnect(const Address& to) {
  if (to != self_) network_.disconnect(to, Lane::Council);
}

Message Post::take_local() {
  Message message = std::move(local_.front());
  local_.pop_front();
  return message;
}

std::optional<Message> Post::parse(const Bytes& bytes) { return decode<Message>(bytes); }

}  // namespace keyspan::council
