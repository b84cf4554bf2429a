#pragma once

#include <absl/container/btree_map.h>

#include "council/context.h"
#include "council/map/ledger.h"

namespace keyspan::council {

// Gets the committed map from the leader to the members.
class Publisher {
 public:
  Publisher(Context& context, Ledger& ledger);

  // Pushes whatever the ledger has gained: deltas to the members, and the whole map to newcomers.
  void publish();

  // Repairs a push that the member has missed.
  void catch_up(const Address& address, NodeId node, MapVersion version);

  // Whether the member has stayed on one version through many repairs, by every path.
  bool cannot_reach(NodeId node) const;

 private:
  struct Reader {
    Time retry_at = kLongAgo;
    MapVersion stuck_at = 0;
    int attempts = 0;
    Time first_attempt_at = kNever;
  };

  Context& context_;
  Ledger& ledger_;
  Time started_;
  MapVersion published_;
  absl::btree_map<NodeId, Reader> readers_;
  Time link_free_at_ = kLongAgo;
};

}  // namespace keyspan::council
