#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "model/ids.h"

namespace keyspan::links {

// Says where a datagram that has no receipt after a few round trips is worth sending again. Receipts are slow
// on purpose, so most such tail probes are for nothing, and cost two packets each. Only a path that has
// lately lost a datagram gets them. A peer that is merely slow loses none.
class Losses {
 public:
  // A datagram that was sent again, either way, brought its receiver news.
  void note(NodeId peer, Time now);

  bool is_lossy(NodeId peer, Time now) const;

  // Over all peers, since an overloaded node loses datagrams too.
  bool take_probe(Time now);

 private:
  absl::flat_hash_map<NodeId, Time> lossy_until_;
  Time all_lossy_until_;
  Time rest_until_;
};

}  // namespace keyspan::links
