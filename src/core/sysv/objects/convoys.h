#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// Sleepers that make the same semop are blocked alike, so only the oldest, which leads them, need be tried.
// Otherwise all that want two busy locks would be moved from one lock's line to the other's at each turn.
class Convoys {
 public:
  void join(const Call& call, Ticket newest) { convoys_[ops(call)].insert(newest); }
  bool is_led_by(const Call& call, Ticket member) const { return *convoys_.at(ops(call)).begin() == member; }

  // Returns the new leader, if there is one.
  std::optional<Ticket> leave(const Call& call, Ticket member) {
    const auto convoy = convoys_.find(ops(call));
    absl::btree_set<Ticket>& members = convoy->second;
    const bool led = *members.begin() == member;
    members.erase(member);
    if (!members.empty()) return led ? std::optional(*members.begin()) : std::nullopt;
    convoys_.erase(convoy);
    return std::nullopt;
  }

  KS_FIELDS(convoys_)

 private:
  using Ops = decltype(Operate::ops);

  static const Ops& ops(const Call& call) { return std::get<Operate>(call.request).ops; }

  absl::btree_map<Ops, absl::btree_set<Ticket>> convoys_;
};

}  // namespace keyspan::sysv
