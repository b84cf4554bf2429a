#include "council/membership/reachability_probe.h"

#include <algorithm>

namespace keyspan::council {
namespace {

// An earlier cut may have left a connection in back-off, so the second try takes new ones.
constexpr Duration kRetryAfter = 500ms;

}  // namespace

void ReachabilityProbe::receive(const Address& leader, const Sounding& sounding, const ClusterMap& map) {
  if (std::exchange(id_, sounding.id) != sounding.id) {
    answered_.clear();
    for (const auto& [node, member] : map.members) {
      if (answered_.size() == kMostWitnesses) break;
      answered_[member.address] = node == context_.self.node;
    }
    retry_at_ = context_.now() + kRetryAfter;
    knock_on_the_silent(Knock::Kind::First);
  } else if (context_.now() >= retry_at_) {
    retry_at_ = kNever;
    knock_on_the_silent(Knock::Kind::Afresh);
  }
  const auto count = std::ranges::count_if(answered_, [](const auto& witness) { return witness.second; });
  context_.post.send(leader, Reach{id_, context_.self.node, static_cast<uint32_t>(count)});
}

void ReachabilityProbe::knock_on_the_silent(Knock::Kind kind) {
  for (const auto& [address, answered] : answered_) {
    if (answered) continue;
    if (kind == Knock::Kind::Afresh) context_.post.reconnect(address);
    context_.post.send_on_connection(address, Knock{id_, kind});
  }
}

void ReachabilityProbe::receive(const Address& from, const Knock& knock) {
  if (knock.kind == Knock::Kind::Answer) {
    const auto witness = answered_.find(from);
    if (knock.id == id_ && witness != answered_.end()) witness->second = true;
    return;
  }
  // An answer on the knocker's own connection would hide that nobody can dial it.
  context_.post.reconnect(from);
  context_.post.send_on_connection(from, Knock{knock.id, Knock::Kind::Answer});
}

}  // namespace keyspan::council
