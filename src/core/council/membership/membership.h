#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <vector>

#include "council/map/delta.h"
#include "council/membership/pid_ranges.h"
#include "council/membership/roster.h"
#include "council/membership/seating.h"

namespace keyspan::council {

// The leader's decisions about members: who joins, is admitted, suspected, expelled and removed.
class Membership {
 public:
  Membership(Context& context, const Ledger& ledger, Roster& roster, const Seating& seating)
      : context_(context), ledger_(ledger), roster_(roster), seating_(seating) {}

  void drain(NodeId node);
  void stop(NodeId node);  // a drain that waits its turn
  void cancel_drain(NodeId node) { to_keep_.insert(node); }
  void forget(NodeId node);

  // Whether the contact's lease may be renewed, as far as the leader's own plans for it go.
  bool in_favour(const Contact& contact) const;
  // The same, unless its old map hides an expulsion or holds one up.
  bool may_renew(const Contact& contact) const;

  // Adds the changes that are due to `delta`, which the caller must then propose.
  void decide(Delta& delta);

 private:
  // The last to stop sees its shards gone, and leaves, before the next one's begin to move.
  static constexpr Duration kPauseBetweenStops = 1s;

  // A stop whose shards do not move has given up and gone by then. A drain never does.
  static constexpr Duration kLongestIdleTurn = 70s;

  struct Turn {
    size_t shards = 0;
    Time moved_at;
  };

  bool has_turn(NodeId node, const Member& member);
  void choose_drains();
  void choose_stops();
  void hold_expulsions_if_most_are_silent();
  bool can_do_without(std::string_view domain) const;
  bool is_one_of_several(std::string_view domain) const;
  void consider_applicant(NodeId node, Contact& contact, Delta& delta);
  std::optional<Member> review(NodeId node, Member member, Contact& contact, Delta& delta);
  Expulsion grounds(const Member& member, const Contact& contact) const;
  bool may_run(const Contact& contact) const;
  bool all_that_run_have(MapVersion version) const;
  void admit(Member& member, Contact& contact, Delta& delta);
  size_t count_shards(NodeId node) const;

  Context& context_;
  const Ledger& ledger_;
  Roster& roster_;
  const Seating& seating_;
  absl::btree_set<NodeId> to_drain_;
  absl::btree_set<NodeId> to_stop_;
  absl::btree_set<NodeId> to_keep_;
  absl::btree_map<NodeId, Turn> turns_;        // of draining members
  std::optional<std::string> leaving_domain_;  // of those whose turn it is, if they share one
  Time next_stop_at_ = context_.now() + kPauseBetweenStops;
  Time no_expulsion_until_ = kLongAgo;
  MapVersion overdue_map_ = 0;                     // the newest that has suspected a node for half a lease
  MapVersion needed_map_ = ledger_.map().version;  // it suspects every node that has been expelled since
  Time hold_ends_at_ = kNever;
  Time door_opens_at_ = kLongAgo;
  PidRanges pid_ranges_;
};

// Reasons, for logs and for the node itself.
inline constexpr const char* kOffTheMap = "the council has taken it off the map";
const char* describe(Expulsion expulsion);

}  // namespace keyspan::council
