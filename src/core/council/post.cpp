#include "council/post.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "council/leases/tree.h"

namespace keyspan::council {
namespace {

constexpr Duration kDetourTime = 2s;
constexpr size_t kMaxDetours = 4096;

}  // namespace

size_t Post::send(const Address& to, Message message) {
  if (to.is_nowhere()) return 0;
  if (to == self_) {
    local_.push_back(std::move(message));
    return 0;
  }
  Bytes bytes = encode(message);
  const size_t size = bytes.size();
  if (const auto found = detours_.find(to); found != detours_.end()) {
    const Detour& detour = found->second;
    if (clock_.now() < detour.until) {
      transmit(detour.via, encode(Message(Relayed{self_, to, hears_directly(detour), bytes})));
    } else {
      detours_.erase(found);
    }
  }
  transmit(to, std::move(bytes));
  return size;
}

size_t Post::resend(const Address& to, Message message) {
  reconnect(to);
  const Bytes bytes = encode(message);
  if (const auto via = bytes.size() > kMaxDatagram && to != self_ ? next_carrier_(to) : std::nullopt) {
    KS_PROBE("council: frame sent through a third node");
    transmit(*via, encode(Message(Relayed{self_, to, false, bytes})));
  }
  return send(to, std::move(message));
}

void Post::dial(const Address& to, const Message& message) {
  if (to == self_ || to.is_nowhere()) return;
  network_.disconnect(to, Lane::Knocks);
  network_.send(to, Lane::Knocks, encode(message));
}

void Post::transmit(const Address& to, Bytes bytes) {
  if (bytes.size() <= kMaxDatagram) {
    network_.send_datagram(to, Topic::Council, bytes);
  } else {
    network_.send(to, Lane::Council, std::move(bytes));
  }
}

std::vector<Address> Post::spread(MapNews news, const std::vector<Address>& recipients,
                                  std::vector<Address> newcomers) {
  const bool direct = recipients.size() <= (KS_BAD_LUCK("council: narrow tree") ? 2 : kCrowd);
  std::vector<std::vector<Address>> groups(direct ? recipients.size() : group_count(recipients.size()));
  for (size_t i = 0; i < recipients.size(); ++i)
    groups[direct ? i : group_of(recipients[i], groups.size())].push_back(recipients[i]);
  for (const std::vector<Address>& group : groups) {
    if (group.empty()) continue;
    news.pass_on.assign(group.begin() + 1, group.end());
    const auto elsewhere = [&](const Address& newcomer) {
      return direct || &groups[group_of(newcomer, groups.size())] != &group;
    };
    const auto own = std::ranges::partition(newcomers, elsewhere);
    news.welcome.assign(own.begin(), own.end());
    newcomers.erase(own.begin(), own.end());
    send(group.front(), news);
  }
  return newcomers;
}

void Post::reconnect(const Address& to) {
  if (to != self_) network_.disconnect(to, Lane::Council);
}

Message Post::take_local() {
  Message message = std::move(local_.front());
  local_.pop_front();
  return message;
}

std::optional<Address> Post::detour(const Address& to) const {
  const auto found = detours_.find(to);
  if (found == detours_.end() || clock_.now() >= found->second.until) return std::nullopt;
  return found->second.via;
}

void Post::relay(const Address& from, const Address& to, const Message& message) {
  // With a broken path of its own, this node would be a poor way back.
  if (detour(to)) return;
  transmit(to, encode(Message(Relayed{from, to, false, encode(message)})));
}

void Post::offer_detour(const Address& to, const Address& via) {
  if (to == self_ || via == self_ || via == to) return;
  transmit(via, encode(Message(Relayed{self_, to, false, encode(Message(Beat{}))})));
}

bool Post::hears_directly(const Detour& detour) const {
  return clock_.now() - detour.heard_directly_at < kDetourTime / 2;
}

// A detour lapses once the direct path works both ways.
void Post::note_detour(const Relayed& relayed, const Address& via) {
  if (detours_.size() >= kMaxDetours) detours_.clear();
  Detour& detour = detours_[relayed.from];
  detour.via = via;
  if (!relayed.hears_directly || !hears_directly(detour)) detour.until = clock_.now() + kDetourTime;
}

std::optional<std::pair<Address, Message>> Post::open(const Address& from, const Bytes& bytes) {
  std::optional<Message> message = decode<Message>(bytes);
  if (!message) return std::nullopt;
  if (const auto found = detours_.find(from); found != detours_.end()) {
    found->second.heard_directly_at = clock_.now();
  }
  const auto* relayed = std::get_if<Relayed>(&*message);
  if (relayed == nullptr) return std::pair(from, std::move(*message));
  if (relayed->to != self_) {
    if (relayed->from == from) transmit(relayed->to, bytes);
    return std::nullopt;
  }
  std::optional<Message> inner = decode<Message>(relayed->message);
  if (!inner) return std::nullopt;
  KS_PROBE("council: message relayed");
  if (relayed->message.size() <= kMaxDatagram)
    note_detour(*relayed, from);  // a frame tells nothing of datagrams
  return std::pair(relayed->from, std::move(*inner));
}

}  // namespace keyspan::council
