#pragma once

#include <absl/container/btree_map.h>

#include "council/context.h"

namespace keyspan::council {

// Counts, when the leader asks, the members with which this node has working connections both ways. Every
// node tries the same members, so that two counts can be compared.
class ReachabilityProbe {
 public:
  // The count is complete after this long, if the leader keeps asking.
  static constexpr Duration kTime = 1500ms;
  // Ids are random, so the first members are a fair sample of a larger cluster.
  static constexpr size_t kMostWitnesses = 32;

  explicit ReachabilityProbe(Context& context) : context_(context) {}

  void receive(const Address& leader, const Sounding& sounding, const ClusterMap& map);
  void receive(const Address& from, const Knock& knock);

 private:
  void knock_on_the_silent();

  Context& context_;
  uint64_t id_ = 0;
  Time retry_at_ = kNever;
  absl::btree_map<Address, bool> answered_;
};

}  // namespace keyspan::council
