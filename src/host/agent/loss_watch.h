#pragma once

#include "agent/orphans.h"

namespace keyspan::agent {

// Counts the cluster's lost pages after each expulsion, and from then on until there are none, so that an
// operator hears of them before any program touches one. The node that is in charge of orphans does this.
class LossWatch {
 public:
  LossWatch(node::Node& node, const Clock& clock, const Orphans& orphans)
      : node_(node), clock_(clock), orphans_(orphans) {}

  void on_map_changed();
  void poll(Time now);
  Time next_deadline() const { return look_at_; }

  // 0 on every other node.
  uint64_t lost_pages() const { return lost_pages_; }

 private:
  void on_report(const pages::Report& report);

  node::Node& node_;
  const Clock& clock_;
  const Orphans& orphans_;
  uint64_t endings_ = 0;  // of incarnations, as last seen while in charge
  uint64_t lost_pages_ = 0;
  Duration pause_{};
  Time looked_at_;
  Time look_at_ = kNever;
};

}  // namespace keyspan::agent
