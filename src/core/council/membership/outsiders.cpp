#include "council/membership/outsiders.h"

#include <spdlog/spdlog.h>

namespace keyspan::council {
namespace {

// Outlasts several roll calls, so that lost packets hide nobody.
constexpr Duration kMemory = 5s;

}  // namespace

void Outsiders::call_roll() {
  for (const Address& address : context_.configured) note(address);
  for (const auto& [address, answered_at] : answered_at_) context_.post.send(address, RollCall{});
}

void Outsiders::receive(const Address& from, const Present& present) {
  answered_at_[from] = map_.find(present.node) == nullptr ? context_.now() : kLongAgo;
  if (std::exchange(refusals_[from], present.refusal) != present.refusal && !present.refusal.empty()) {
    spdlog::warn("the agent at {} cannot take over from this one, since the council refuses it: {}",
                 to_string(from), present.refusal);
  }
}

std::vector<Address> Outsiders::present() const {
  std::vector<Address> addresses;
  for (const auto& [address, answered_at] : answered_at_) {
    if (context_.now() - answered_at < kMemory) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace keyspan::council
