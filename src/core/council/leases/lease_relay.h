#pragma once

#include "council/context.h"

namespace keyspan::council {

// Carries its group's renewals to the leader in one message, and hands out the grants. It decides nothing,
// and can only delay a lease, which counts from when its holder asked. Every node serves whoever turns to it.
class LeaseRelay {
 public:
  LeaseRelay(Context& context, const ClusterMap& map)
      : context_(context), map_(map), started_(context.now()) {}

  void receive(const RelayedRenewal& relayed);
  void receive(const Address& from, const Grants& grants);

  void step();
  Time next_deadline() const { return leave_at_; }

 private:
  void send_renewals();

  Context& context_;
  const ClusterMap& map_;
  Time started_;  // sets its group's rhythm
  Address leader_;
  Renewals gathered_;
  Time leave_at_ = kNever;
};

}  // namespace keyspan::council
