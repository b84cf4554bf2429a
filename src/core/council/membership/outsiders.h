#pragma once

#include <absl/container/btree_map.h>

#include "council/context.h"

namespace keyspan::council {

// Finds the agents that run but are not in the map, such as one that was restarted and waits for a council.
// They have no links to members, and may know only the listed addresses, so each must be called.
class Outsiders {
 public:
  Outsiders(Context& context, const ClusterMap& map) : context_(context), map_(map) {}

  // An agent has run at this address.
  void note(const Address& address) { answered_at_.try_emplace(address, kLongAgo); }

  // Calls at every listed or noted address. A member's may have a new agent too.
  void call_roll();
  void receive(const Address& from, const Present& present);

  // Those that answered in the last few seconds.
  std::vector<Address> present() const;

 private:
  Context& context_;
  const ClusterMap& map_;
  absl::btree_map<Address, Time> answered_at_;
  absl::btree_map<Address, std::string> refusals_;  // as logged
};

}  // namespace keyspan::council
