#include "council/membership/reachability_probe.h"

#include <algorithm>

namespace keyspan::council {
namespace {

// A lost packet may have left a connection in back-off.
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
    knock_on_the_silent();
  } else if (context_.now() >= retry_at_) {
    retry_at_ = kNever;
    knock_on_the_silent();
  }
  const auto count = std::ranges::count_if(answered_, [](const auto& witness) { return witness.second; });
  context_.post.send(leader, Reach{id_, context_.self.node, static_cast<uint32_t>(count)});
}

void ReachabilityProbe::knock_on_the_silent() {
  for (const auto& [address, answered] : answered_) {
    if (answered) continue;
    context_.post.dial(address, Knock{id_});
  }
}

void ReachabilityProbe::receive(const Address& from, const Knock& knock) {
  if (knock.is_answer) {
    const auto witness = answered_.find(from);
    if (knock.id == id_ && witness != answered_.end()) witness->second = true;
    return;
  }
  // An answer on the knocker's own connection would hide that nobody can dial it.
  context_.post.dial(from, Knock{knock.id, true});
}

}  // namespace keyspan::council
