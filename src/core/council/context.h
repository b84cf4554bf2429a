#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "council/participant.h"
#include "council/placement/returning_domains.h"
#include "council/post.h"
#include "council/timing.h"

namespace keyspan::council {

// What all the parts of one participant share.
struct Context {
  Identity self;
  std::vector<Address> configured;
  Settings settings;
  AwakeClock clock;
  Post post;
  std::mt19937_64 random;
  ReturningDomains returning_domains{};
  bool configured_have_retired = false;  // by the committed state; see have_retired()

  Time now() const { return clock.now(); }
  bool is_configured(const Address& address) const {
    return std::ranges::find(configured, address) != configured.end();
  }
};

inline bool has_voter(const Voters& voters, NodeId node) {
  return std::ranges::find(voters, node, &Voter::node) != voters.end();
}

}  // namespace keyspan::council
