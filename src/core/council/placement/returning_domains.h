#pragma once

#include "council/placement/placement.h"

namespace keyspan::council {

// Tells a failure domain that is only partly back from one that is simply small.
//
// Machines that crashed stay in the map until they return or are forgotten. Those that were stopped leave it,
// so every node remembers them, in case it comes to lead.
class ReturningDomains {
 public:
  // Call it when the members change.
  void on_map(const ClusterMap& map, Time now);

  Domains at(Time now) const;

 private:
  struct Domain {
    int usual = 0;
    int staying = 0;
    int silent = 0;
    Time grew_at;

    // Stopped machines that do not follow the others have been retired.
    bool has_settled(Time now) const { return staying > 0 && now - grew_at >= kDomainStart; }
  };

  absl::btree_map<std::string, Domain> domains_;
};

}  // namespace keyspan::council
